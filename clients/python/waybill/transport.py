"""Sends one request until some node answers it, by the rules of clients/conformance/rules/retries.md."""

import contextlib
import http.client
import json
import random
import ssl
import sys
from dataclasses import dataclass
from typing import Any, Callable, Iterable, Iterator
from urllib.parse import urlencode

from .clock import FRESH, ClusterClock, uptime
from .errors import Refused, Unavailable
from .line import Line
from .link import Link
from .monitor import Monitor
from .ops import json_of
from .response import Response
from .tokens import Token

_FIRST_BACKOFF, _MAX_BACKOFF = 0.25, 1.0
_TRY_ELSEWHERE = ("NO_OWNER", "NOT_SERVING", "TIMED_OUT", "UNREACHABLE")
# A node holds a read of a quiet feed for so many seconds, and a connection with it. One that takes _HELD to fail was kept waiting for its shard.
_FEED_WAIT, _HELD = 10, 2
# So many reads are out at once, and so many once a node has refused a connection. From then on, feeds have so many places
# to be held in, and as many to poll from. With a write and a batch, that makes a token's 16.
_PLACES, _CROWDED_PLACES, _FEED_PLACES = 64, 6, 4
# A poll gets _BRIEF seconds, or _BRIEF_MARGIN times what the last answer took. Feeds for which that was too little
# take turns at so many of the places for polls, with no such limit. So silent ones always leave the rest to the others.
_BRIEF, _BRIEF_MARGIN, _PATIENT_PLACES = 1.0, 4, 2
_LARGE = 8 << 10


@dataclass
class Feed:
    """What is kept from one read of a feed to the next."""

    key: str
    shard: int | None = None
    # When it sent the first poll that was cut short since its last answer.
    silent_since: float | None = None


@dataclass(frozen=True)
class Patience:
    """How long a call is retried. The deadline also ends an attempt. gives_up is asked between them, with the last answer."""

    deadline: float = float("inf")
    gives_up: Callable[[Response], bool] = lambda _: False
    # Each attempt waits for a place. That is for the calls that a program may make in any number.
    in_line: bool = False
    # It reads a feed, and each attempt asks the node to wait for an event if there is a place for that.
    feed: Feed | None = None


class Transport:
    def __init__(self, nodes: Iterable[str], tls: ssl.SSLContext | None, token: Token, cluster: str = ""):
        self._link, self.token = Link(nodes, tls, cluster), token
        self.recall_cluster, self.cluster_to_remember = self._link.recall, self._link.to_remember
        self.clock = ClusterClock()
        self.monitor = Monitor()
        self._line, self._holds, self._polls = Line(_PLACES), Line(sys.maxsize), Line(_FEED_PLACES)
        self._patient_polls, self._poll_time = Line(_PATIENT_PLACES), _BRIEF
        # The shards for which a feed was kept waiting in vain. The feeds of each ask one at a time, until one has an answer.
        self._stuck: dict[int | None, Line] = {}
        self._crowded = self._cut_off = False
        # Until a node has told their number, all keys count as one shard's.
        self.shards, self._shards_told = 1, False

    def call(self, path: str, body: str, patience: Patience) -> Response:
        """Returns a node's response that no retry would change. A request without a body is a GET."""
        data = body.encode()
        backoff, moved, renewed, refused_before, stuck = _FIRST_BACKOFF, False, False, False, False
        last = _unknown("TIMED_OUT", "no time was left, or the client is closed")
        while uptime() < patience.deadline and not self.monitor.closed:
            with self._place(patience, stuck) as (placed, wait, brief):
                if not placed or self.monitor.closed:
                    break
                visit, token, sent = self._link.visit, self.token.value, uptime()
                deadline = min(sent + self._poll_time, patience.deadline) if brief else patience.deadline
                got = self._ask(visit, f"{path}&wait={wait}s" if wait else path, token, data, deadline, wait)
                if brief and patience.feed and not got.status and uptime() >= deadline:
                    patience.feed.silent_since = patience.feed.silent_since or sent
                    continue  # That says nothing of the node.
                if not got.status and last.crowded and uptime() >= patience.deadline:
                    break  # An attempt that the deadline has cut short says less than that.
                last = _unknown("UNREACHABLE", f"the request was damaged on its way: {got.reason}") if got.garbled else got
                if patience.feed:  # Before the next feed gets this place.
                    stuck |= self._learn(patience.feed, last, sent, wait)
            if last.cause == "UNAUTHENTICATED" and self.token.renewal and not renewed:
                try:
                    self.token.renew(token, self.monitor, patience.deadline)
                except Unavailable:
                    self._link.leave(visit)
                    raise
                renewed = True
                continue
            if last.body.get("outOfScope"):
                return last
            if last.cause == "FORBIDDEN" and last.shard is not None:
                break  # The node has taken the token, and it is for another name.
            if last.cause in ("UNAUTHENTICATED", "FORBIDDEN"):  # Its time is not taken, as no id should be made.
                self._link.leave(visit)  # This node may be the only one that lacks a new key, or a host's name.
                if refused_before:
                    break  # That says nothing of earlier copies.
                refused_before = True
                continue
            self.clock.hear(last.now, sent, last.window, last.lineage)
            if last.outcome != "UNKNOWN" or last.cause == "STILL_OPEN":
                return last

            renewed = False
            refused_before &= last.shard is None  # A node that names the shard has taken the token.
            if last.cause in _TRY_ELSEWHERE and last.body.get("stuck"):
                self._link.look_around(visit, token)
            elif last.cause in _TRY_ELSEWHERE or last.crowded:
                left = self._link.leave(visit)
                if not moved and not patience.gives_up(last):
                    moved = left
                    continue
            # A request that a node kept for long has waited enough.
            self.monitor.pause_until(min(sent + backoff * random.uniform(0.75, 1.25), patience.deadline))
            backoff = min(2 * backoff, _MAX_BACKOFF)
            if patience.gives_up(last):
                break
        error = Unavailable(last.cause, last.reason)
        error.shard = last.shard
        raise error

    def once(self, path: str, body: str) -> Response:
        """Sends a request once. If another node might do better, the next request goes to one."""
        if self.monitor.closed:
            return _unknown("UNREACHABLE", "the client is closed")
        visit = self._link.visit
        response = self._ask(visit, path, self.token.value, body.encode(), float("inf"), 0)
        answers = response.body["answers"] if response.status == 200 and path in ("/v1/writes", "/v1/outcomes") else [response.body]
        refused = response.cause == "UNAUTHENTICATED" or response.cause == "FORBIDDEN" and response.shard is None
        failed = all(answer.get("cause") in _TRY_ELSEWHERE for answer in answers)
        if failed and all(answer.get("stuck") for answer in answers):
            self._link.look_around(visit, self.token.value)
        elif failed or refused or response.crowded:
            self._link.leave(visit)
        self.clock.stay_above(0 if refused else response.now)
        return response

    def read(self, path: str, query: dict[str, Any], patience: Patience, *, post: bool = False) -> dict[str, Any] | None:
        response = self.call(path, json_of(query), patience) if post else self.call(f"{path}?{urlencode(query)}", "", patience)
        if response.outcome:
            raise Refused(response.cause, response.reason, int(response.body.get("position", 0)))
        return response.body if response.status == 200 else None

    def read_feed(self, feed: Feed, query: dict) -> dict:
        """Returns a page, which is empty if no event has come for a while."""
        began = uptime()
        page = self.read("/v1/history", query, Patience(feed=feed))
        if not page.get("events"):
            self.monitor.pause_until(began + random.uniform(0.75, 1.25))
        return page

    def refresh_clock(self, patience: Patience) -> None:
        """An answer that took long may have outlasted a sleep. So it is asked for again, with more allowed in case the link is slow."""
        allowed = FRESH / 2
        while self.clock.age() >= max(allowed, FRESH):
            self.read("/v1/time", {}, patience)
            allowed *= 2

    def learn_shards(self, deadline: float) -> int:
        if not self._shards_told:
            self.call("/v1/time", "", Patience(deadline))
        return self.shards

    def close(self) -> None:
        self.monitor.close()
        self._link.close()

    @contextlib.contextmanager
    def _place(self, patience: Patience, stuck: bool) -> Iterator[tuple[bool, int, bool]]:
        """Yields whether an attempt has its place, for how many seconds the node may hold it, and whether it is a poll that must be brief."""
        line, feed = self._line if patience.in_line else None, patience.feed
        while feed:
            gate = self._stuck.get(feed.shard)
            if (gate or stuck) and self._crowded:  # The node would hold it anyway, and the polls of other feeds must not wait for that.
                with gate.place(patience.deadline) if gate else contextlib.nullcontext():
                    if self._stuck.get(feed.shard) is not gate:
                        continue
                    with self._holds.place(patience.deadline) as placed:
                        yield placed, 0, False
                        return
            with self._holds.place(uptime()) as placed:
                if placed:
                    yield True, _FEED_WAIT, False
                    return
            with self._patient_place(feed) as patient, self._polls.place(patience.deadline, ahead=patient) as placed:
                if not self._is_on_a_stuck_shard(feed, patience.deadline):
                    yield placed, 0, not patient
                    return
        with line.place(patience.deadline) if line else contextlib.nullcontext(True) as placed:
            yield placed, 0, False

    def _patient_place(self, feed: Feed) -> contextlib.AbstractContextManager[bool]:
        """A feed waits for one only twice as long as it has been silent. So one that was late once is soon polled again."""
        if feed.silent_since is None:
            return contextlib.nullcontext(False)
        return self._patient_polls.place(uptime() + 2 * (uptime() - feed.silent_since))

    def _is_on_a_stuck_shard(self, feed: Feed, deadline: float) -> bool:
        if self._stuck and feed.shard is None and not self.monitor.closed:
            feed.shard = self._attempt(self._link.visit, "/v1/time?" + urlencode({"key": feed.key}), self.token.value, b"", deadline, 0).shard
        return feed.shard in self._stuck

    def _learn(self, feed: Feed, answer: Response, sent: float, wait: int) -> bool:
        """Notes what an answer says of the feed and its shard. Returns whether the feed is stuck, on a shard that the node did not name."""
        held = answer.outcome == "UNKNOWN" and answer.cause != "UNREACHABLE" and not answer.crowded and uptime() - sent > _HELD
        if answer.outcome != "UNKNOWN":
            feed.silent_since = None
            if not wait:
                self._poll_time = max(_BRIEF, _BRIEF_MARGIN * (uptime() - sent))
        if answer.shard is None:
            return held
        feed.shard = answer.shard
        if held:
            self._stuck.setdefault(answer.shard, Line(1))
        elif answer.outcome != "UNKNOWN":
            self._stuck.pop(answer.shard, None)
        return False

    def _ask(self, visit: int, path: str, token: str, data: bytes, deadline: float, wait: float) -> Response:
        """A node that refuses a request by its head hangs up, and a sender may never hear why. So after a large one is cut off, a small one goes first."""
        if len(data) <= _LARGE:
            return self._attempt(visit, path, token, data, deadline, wait)
        if self._cut_off:
            small = self._attempt(visit, "/v1/time", token, b"", deadline, 0)
            if small.outcome == "UNKNOWN" or small.cause == "UNAUTHENTICATED":
                return small
        response = self._attempt(visit, path, token, data, deadline, wait)
        self._cut_off = response.cause == "UNREACHABLE"
        return response

    def _attempt(self, visit: int, path: str, token: str, data: bytes, deadline: float, wait: float) -> Response:
        try:
            head, body = self._link.exchange(visit, path, token, data, deadline, wait)
        except OSError as error:
            return _unknown("UNREACHABLE", str(error))
        except http.client.HTTPException as error:
            return _unknown("UNREACHABLE", type(error).__name__)  # Its text may quote an echo of the token.
        shard, window = _number(head, "Waybill-Shard"), _number(head, "Waybill-Window")
        hangs_up = head.will_close or bool(head.getheader("Waybill-Crowded"))
        try:
            response = Response(head.status, json.loads(body), shard, hangs_up, window or 0, data or path.partition("?")[2].encode())
            if response.is_from_node(path):
                unrelated, source = bool(head.getheader("Waybill-Unrelated")), head.getheader("Waybill-Source", "")
                self._link.hear(visit, head.getheader("Waybill-Cluster", ""), unrelated, source, token)
                if isinstance(shards := response.body.get("shards"), int) and shards > 0:
                    self.shards, self._shards_told = shards, True
                if response.crowded and not self._crowded:
                    self._crowded, self._line.places, self._holds.places = True, _CROWDED_PLACES, _FEED_PLACES
                    self._link.end_holds()
                return response
        except (ValueError, RecursionError):
            pass
        return _unknown("UNREACHABLE", f"an answer with the status {head.status} did not come from a node, or not whole")


def _number(head: http.client.HTTPResponse, name: str) -> int | None:
    text = head.getheader(name, "")
    return int(text) if text.isdecimal() and len(text) <= 9 else None


def _unknown(cause: str, reason: str) -> Response:
    return Response(0, {"outcome": "UNKNOWN", "cause": cause, "reason": reason})
