"""Ids, order, and what each answer means."""

import secrets
import ssl
import threading
from dataclasses import asdict
from typing import Callable, Iterable, Iterator
from urllib.parse import urlencode

from .clock import deadline_in
from .errors import Refused, Unavailable
from .ops import FollowUp, Op, content
from .outcomes import Expired, Invalid, NotApplied, Outcome, Unknown, WriteID, outcome_of
from .reads import Page, Record, page_of, record_of
from .transport import Transport

# A node holds a read of a quiet feed for this many seconds.
_FEED_WAIT = 10


class Client:
    """One program's way to a cluster. It needs no network until it is used, and threads may share it.

    name names the device, and must be the token's name. nodes are URLs. renew_token is asked for
    another token when a node refuses the present one. Every timeout is in seconds, and None is for ever.
    """

    def __init__(
        self,
        name: str,
        nodes: Iterable[str],
        *,
        tls: ssl.SSLContext | None = None,
        token: str = "",
        renew_token: Callable[[], str] | None = None,
    ):
        self._transport = Transport(nodes, tls, token, renew_token)
        # Held from a write's id to its outcome, so writes apply in the order of the calls.
        self._turn = threading.RLock()
        self._identity, self._last_seq = f"{name}/{secrets.token_hex(8)}", 0

    def write(self, key: str, ops: Iterable[Op], *, then: Iterable[FollowUp] = (), timeout: float | None = 30) -> Outcome:
        """Applies ops to one record, all or none, and retries until it has a final answer or the time is up."""
        write, deadline = content(key, ops, then), deadline_in(timeout)
        with self._turn:
            try:
                id = self._new_id(key, deadline)
            except Unavailable as error:
                return NotApplied(None, "NOT_SENT", error.reason)
            return self._settle(id, write, deadline)

    def new_id(self, key: str, *, timeout: float | None = 30) -> WriteID:
        """Returns an id to save, and then give to retry. It ages from now on, so this waits while offline."""
        return self._new_id(key, deadline_in(timeout))

    def retry(self, id: WriteID, ops: Iterable[Op], *, then: Iterable[FollowUp] = (), timeout: float | None = 30) -> Outcome:
        """Sends a write under the given id, from any process, and returns its one true outcome."""
        write, deadline = content(id.key, ops, then), deadline_in(timeout)
        with self._turn:
            return self._settle(id, write, deadline)

    def cancel(self, id: WriteID, *, timeout: float | None = 30) -> Outcome:
        """Returns a write's result if it has applied, and otherwise makes sure that it never will."""
        return self._post("/v1/cancel", id, {}, deadline_in(timeout))

    def outcome(self, id: WriteID, *, timeout: float | None = 30) -> Outcome:
        """Looks up what became of a write, and changes nothing."""
        return self._look_up(id, deadline_in(timeout))

    def get(self, key: str, *, timeout: float | None = 30) -> Record | None:
        """Reads a record, with every write that has been acknowledged. None means never written."""
        body = self._read("/v1/record", {"key": key}, deadline_in(timeout))
        return None if body is None else record_of(body)

    def history(self, key: str, field: str, *, start: int = 0, limit: int = 100, timeout: float | None = 30) -> Page:
        """Reads one page of a history. Positions count from 1, and 0 means the first that is kept."""
        query = {"key": key, "field": field, "from": start, "limit": limit}
        return page_of(self._read("/v1/history", query, deadline_in(timeout)) or {})

    def newest(self, key: str, field: str, count: int, *, timeout: float | None = 30) -> Page:
        """Reads the newest events of a history, oldest first."""
        return page_of(self._read("/v1/history", {"key": key, "field": field, "last": count}, deadline_in(timeout)) or {})

    def follow(self, key: str, field: str, cursor: str | None = None) -> Iterator[Page]:
        """Yields a feed's events as they come, from a saved cursor or else from the first, and waits out any outage."""
        query = {"key": key, "field": field, "cursor": cursor or "new", "wait": f"{_FEED_WAIT}s"}
        while True:
            page = page_of(self._read("/v1/history", query, deadline_in(None), _FEED_WAIT))
            query["cursor"] = page.cursor
            if page.events:
                yield page

    def close(self) -> None:
        """Ends all retrying. An open write ends as Unknown."""
        self._transport.close()

    def __enter__(self) -> "Client":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _new_id(self, key: str, deadline: float) -> WriteID:
        with self._turn:
            if not self._transport.clock.fresh():
                self._read("/v1/time", {}, deadline)
            self._last_seq = max(self._last_seq + 1, self._transport.clock.now())
            return WriteID(self._identity, self._last_seq, key)

    def _settle(self, id: WriteID, write: dict, deadline: float) -> Outcome:
        outcome = self._post("/v1/write", id, write, deadline)
        if not isinstance(outcome, Invalid) or outcome.cause == "ID_REUSED":
            return outcome
        # INVALID speaks of one copy, and a node of another version may have taken an earlier one.
        cancelled = self._post("/v1/cancel", id, {}, deadline)
        return outcome if isinstance(cancelled, (NotApplied, Invalid)) else cancelled

    def _post(self, path: str, id: WriteID, write: dict, deadline: float) -> Outcome:
        outcome = self._ask(id, path, write | asdict(id) | {"seq": str(id.seq)}, deadline)
        return self._look_up(id, deadline) if isinstance(outcome, Expired) else outcome

    def _look_up(self, id: WriteID, deadline: float) -> Outcome:
        return self._ask(id, "/v1/outcome?" + urlencode(asdict(id)), None, deadline)

    def _ask(self, id: WriteID, path: str, body: dict | None, deadline: float) -> Outcome:
        try:
            return outcome_of(id, self._transport.call(path, body, deadline)[1])
        except Unavailable as error:
            return Unknown(id, error.cause, error.reason)

    def _read(self, path: str, query: dict, deadline: float, wait: float = 0) -> dict | None:
        status, body = self._transport.call(f"{path}?{urlencode(query)}", None, deadline, wait)
        if status == 404:
            return None
        if status != 200:
            raise Refused(body.get("cause", ""), body.get("reason", ""), int(body.get("position", 0)))
        return body
