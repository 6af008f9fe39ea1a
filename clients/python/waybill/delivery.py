"""Takes one queued write to its result, by the steps of docs/clients/outbox.md."""

import contextlib
from dataclasses import asdict, replace
from typing import Callable

from . import settle
from .checks import MAX_SEQ, MIN_SEQ
from .clock import FRESH, uptime
from .errors import Unavailable
from .outcomes import Applied, NotApplied, Outcome, WriteID, outcome_of
from .response import Response
from .transport import Patience, Transport
from .writer import new_tag

# After so many seconds a write counts as stuck: if its shard can't decide it, and if no node answers.
_SHARD_PATIENCE, _NETWORK_PATIENCE = 3.0, 30.0
# A commit that takes longer than this may have outlasted a sleep.
_SLOW_DISK = 2.0
# How far back an earlier sending is looked for, in microseconds. It is halved until the cluster keeps outcomes for so long.
_FIRST_REACH = 8 * 24 * 3600 * 10**6
# So many halvings leave nothing of it.
_MAX_LOOKS = 40
_ONE_TRY = Patience(gives_up=lambda _: True)


def _patience() -> Patience:
    began = uptime()
    return Patience(gives_up=lambda last: uptime() - began > (_NETWORK_PATIENCE if last.shard is None else _SHARD_PATIENCE))


class Courier:
    def __init__(self, name: str, transport: Transport, save: Callable[[int, dict], None]):
        self._name, self._transport, self._save = name, transport, save
        self._reach = _FIRST_REACH
        # The token and the name that were last seen to go together.
        self._proved = ("", "")

    def new_identity(self) -> str:
        """A write keeps it from its put on, as its file may be opened under another name."""
        return f"{self._name}/{new_tag()}"

    def shard_of(self, key: str) -> int | None:
        return self._transport.shard_of(key, _patience())

    def deliver(self, number: int, entry: dict, may_go: Callable[[int | None], bool]) -> None:
        """Returns once the result is on disk, or may_go has said no to the write's shard."""

        def shut_out() -> None:  # A cancel of the next seq leaves the id SUPERSEDED, which can't be mistaken for a person's cancel.
            entry["cancelling"] = True
            self._save(number, entry)
            settle.cancel(self._transport, replace(id, seq=id.seq + 1), _patience())

        while "id" in entry or self._stamp(number, entry, may_go):
            id = WriteID(**entry["id"])
            try:
                outcome = settle.impossible(id) or settle.send(self._transport, id, entry["write"], _patience(), shut_out)
            except Unavailable as error:
                outcome = None
                if error.cause == "UNREACHABLE":  # A gateway may refuse this write alone, and for longer than its id's outcome is kept.
                    with contextlib.suppress(Unavailable):
                        outcome = outcome_of(id, settle.look_up(self._transport, id, _ONE_TRY).body)
                if not isinstance(outcome, (Applied, NotApplied)) or self._drop_id(number, entry, outcome):
                    raise
            if not self._drop_id(number, entry, outcome):
                entry.pop("cancelling", None)
                entry["outcome"] = asdict(outcome) | {"kind": type(outcome).__name__}
                self._save(number, entry)
                return

    def explain(self, number: int, entry: dict, error: Unavailable) -> Unavailable:
        """A token for the device's new name can't send what its old one queued."""
        name = (entry["id"]["client"] if "id" in entry else entry.get("client", "")).rpartition("/")[0]
        if error.cause != "FORBIDDEN" or name == self._name:
            return error
        return Unavailable(error.cause, f'write {number} was queued under the name "{name}", and waits for a token of that name: {error.reason}')

    def _drop_id(self, number: int, entry: dict, outcome: Outcome) -> bool:
        """Does so if the outcome allows a new id. Any other refusal is a decision."""
        if not isinstance(outcome, NotApplied) or outcome.cause not in ("NEVER_ARRIVED", "SUPERSEDED"):
            return False
        id = WriteID(**entry.pop("id"))
        # A write of 1.0.0 has no identity yet, and its backup must come to the same one, under any name.
        entry.setdefault("client", f"{id.client.rpartition('/')[0]}/{id.seq:016x}")
        if id.client == entry["client"]:
            entry["floor"] = id.seq + (2 if entry.get("cancelling") else 1)
        entry.pop("cancelling", None)
        self._save(number, entry)
        return True

    def _stamp(self, number: int, entry: dict, may_go: Callable[[int | None], bool]) -> bool:
        clock, key, floor = self._transport.clock, entry["write"]["key"], entry.get("floor", MIN_SEQ)
        client = entry.setdefault("client", self.new_identity())
        allowed = FRESH
        while True:
            since, found, asked = self._look_back(client, key, floor)
            if _never_sent(found):  # First, as a shard that refuses the write must not pass for one that is back.
                self._prove_token(client, key)
            if not may_go(found.shard):
                return False
            if not _never_sent(found):  # The file has gone back in time, or is a copy.
                latest = self._past_cancels(WriteID(client, named, key)) if (named := _named(found)) else self._recall(client, key, since)
                entry["id"] = asdict(self._before_own_cancel(latest))
                self._save(number, entry)
                return True
            # An id that is made in a token's last moments may find it ended, and then ages until the next one comes.
            if left := self._transport.token.last_moments_left(clock.now()):
                self._transport.monitor.pause_until(uptime() + left)
                continue
            # The device may sleep at any moment, and an id must not. More is allowed each time, in case the link or the disk is slow.
            if uptime() - asked < allowed:
                entry["id"] = asdict(WriteID(client, max(floor, clock.seq()), key))
                self._save(number, entry)  # No copy leaves before its id is on disk.
                if uptime() - asked < allowed + _SLOW_DISK:
                    return True
                del entry["id"]
                self._save(number, entry)
            allowed *= 2

    def _prove_token(self, client: str, key: str) -> None:
        """An admin may look up any name's ids, so only a cancel shows that the token may write under this one. Its id is long expired, so it changes nothing."""
        token, name = self._transport.token.value, client.rpartition("/")[0]
        if token and (token, name) != self._proved:
            settle.cancel(self._transport, WriteID(f"{name}/{new_tag()}", MIN_SEQ, key), _patience())
            self._proved = (token, name)

    def _look_back(self, client: str, key: str, floor: int) -> tuple[int, Response, float]:
        """Asks whether the write's identity has a record. Any answer shows that the token is taken, and that the shard serves."""
        if self._transport.clock.age() == float("inf"):
            self._transport.refresh_clock(_patience())
        reach, lost = self._reach, False
        for _ in range(_MAX_LOOKS):
            since, asked = max(floor, self._transport.clock.now() - reach), uptime()
            found = settle.look_up(self._transport, WriteID(client, since, key), _patience())
            if _named(found):
                return since, found, asked
            if found.outcome != "EXPIRED":
                self._reach = self._reach if lost else reach  # A forced recovery limits only its own shard.
                return since, found, asked
            # The device may have slept since it asked, so what is halved is the age that the cluster saw.
            reach, lost = min(reach, max(found.now - since, 0) // 2), lost or found.cause == "LOST"
        error = Unavailable("EXPIRED", found.reason)
        error.shard = found.shard
        raise error

    def _recall(self, client: str, key: str, low: int) -> WriteID:
        """Finds the id under which the write was decided. A look-up of any earlier seq says SUPERSEDED."""
        high = MAX_SEQ
        while low < high:
            middle = (low + high) // 2
            found = settle.look_up(self._transport, WriteID(client, middle, key), _patience())
            if _never_sent(found):
                high = middle - 1
            elif found.cause == "SUPERSEDED" or found.outcome == "EXPIRED":
                low = middle + 1
            else:
                return WriteID(client, middle, key)
        return WriteID(client, low, key)

    def _past_cancels(self, id: WriteID) -> WriteID:
        """LOST may name any later record, and not the latest. Only a cancel can have another after it."""
        while settle.look_up(self._transport, id, _patience()).cause == "CANCELLED":
            after = replace(id, seq=id.seq + 1)
            found = settle.look_up(self._transport, after, _patience())
            if found.cause == "SUPERSEDED":
                return self._recall(id.client, id.key, after.seq)
            if not _named(found) and found.outcome != "APPLIED" and found.cause not in ("CANCELLED", "CONDITION_FAILED"):
                break
            id = replace(id, seq=max(after.seq, _named(found)))
        return id

    def _before_own_cancel(self, latest: WriteID) -> WriteID:
        """The latest record may be the cancel that was to shut out an id, and came too late. Then that id has the write's outcome."""
        if settle.look_up(self._transport, latest, _patience()).cause != "CANCELLED":
            return latest
        before = replace(latest, seq=latest.seq - 1)
        return latest if settle.look_up(self._transport, before, _patience()).cause == "SUPERSEDED" else before


def _named(found: Response) -> int:
    """Below a forced recovery's fence nothing is SUPERSEDED, so LOST names the seq of a later record. 0 if it has none."""
    return int(found.body.get("position", 0)) if found.cause == "LOST" else 0


def _never_sent(found: Response) -> bool:
    return found.cause in ("NEVER_ARRIVED", "STILL_OPEN")
