"""The calls that a program makes."""

import os
import ssl
import threading
from concurrent.futures import Future
from datetime import datetime, timezone
from typing import Callable, Coroutine, Iterable, Iterator

from . import settle
from .batches import Batcher
from .changes import ChangePage, pages
from .checks import MAX_CLIENT_BYTES, MAX_KEY_BYTES, fits, integer, text
from .clock import deadline_in
from .errors import Unavailable
from .ops import FollowUp, Op, Part, content
from .outcomes import Outcome, Unknown, WriteID, outcome_of
from .reads import Page, Record, RecordPage, page_of, record_of
from .tokens import Token
from .transport import Feed, Patience, Transport
from .writer import Writer, new_tag

_MAX_PAGE_EVENTS = _MAX_KEYS = 1000
_MAX_CURSOR = 1_000_000


class _Parts:
    """What each process has of its own."""

    def __init__(self, name: str, transport: Transport) -> None:
        self._name, self._lock = name, threading.RLock()
        self.transport, self.writer = transport, Writer(name, transport)
        # It has threads, so it is made only when it is needed.
        self.batcher: Batcher | None = None

    def need_batcher(self) -> Batcher:
        with self._lock:
            self.batcher = self.batcher or Batcher(self._name, self.transport, self.writer)
        if self.transport.monitor.closed:
            self.batcher.stop()
        return self.batcher


class Client:
    """One program's way to a cluster. It needs no network until it is used, and threads may share it.

    name names the device, and must be the token's name. nodes are URLs. renew_token is asked for
    another token when a node refuses the present one. Every timeout is in seconds, and None is for ever.

    cluster is the id on the first line of `waybill status`. The client then uses only that cluster, or a restore of it.
    Without it, the client keeps to the cluster that its outbox remembers, or else to the first that it reaches.

    A near replica may answer a read with max_stale. It then reflects every write that was acknowledged over so many seconds before.

    In a forked process it has connections and an identity of its own.
    """

    def __init__(
        self,
        name: str,
        nodes: Iterable[str],
        *,
        tls: ssl.SSLContext | None = None,
        token: str = "",
        renew_token: Callable[[], str] | None = None,
        cluster: str = "",
    ):
        if not name or not fits(f"{text(name)}/{new_tag()}", MAX_CLIENT_BYTES):
            raise ValueError(f"a name has 1 to {MAX_CLIENT_BYTES - 1 - len(new_tag())} bytes")
        self._name, self._nodes, self._tls, self._token = text(name), list(nodes), tls, Token(token, renew_token)
        self._cluster, self._closed = text(cluster), False
        self._by_process: dict[int, _Parts] = {}
        self._parts()

    def write(self, key: str, ops: Iterable[Op], *, then: Iterable[FollowUp] = (), parts: Iterable[Part] = (), timeout: float | None = 30) -> Outcome:
        """Applies ops to one record, all or none, and retries until it has a final answer or the time is up.

        Up to 16 parts change other records, all together with the write or not at all. They need a cluster in format 9. Put the busiest record in key.
        """
        return self._parts().writer.write(content(key, ops, then, parts), deadline_in(timeout))

    def write_async(self, key: str, ops: Iterable[Op], *, then: Iterable[FollowUp] = (), parts: Iterable[Part] = ()) -> Future[Outcome]:
        """Starts a write, which goes in a batch with others. Each shard's apply in the order of the calls, plain ones too.

        It is retried until it has a final answer, or the client is closed. The call waits while 10,000 are unsettled.
        If slow shards have most of those, the other shards have as many again.
        """
        return self._parts().need_batcher().write(content(key, ops, then, parts), wait=True)

    def awrite(self, key: str, ops: Iterable[Op], *, then: Iterable[FollowUp] = (), parts: Iterable[Part] = ()) -> Coroutine[None, None, Outcome]:
        """This is write_async for asyncio, and never blocks the loop. If its task is cancelled, the write goes on.

        The call starts the write, as asyncio may start coroutines in any order, or never.
        """
        return _awaited(self._parts().need_batcher().write(content(key, ops, then, parts), wait=False))

    @property
    def trouble(self) -> Exception | None:
        """Why asynchronous writes are not going out. Being offline counts only after 30 s."""
        return batcher.trouble if (batcher := self._parts().batcher) else None

    def new_id(self, key: str, *, timeout: float | None = 30) -> WriteID:
        """Returns an id to save, and then give to retry. It ages from now on, so this waits while offline."""
        if not fits(key, MAX_KEY_BYTES):
            raise ValueError(f"a key has 1 to {MAX_KEY_BYTES} bytes")
        return self._parts().writer.new_id(key, deadline_in(timeout))

    def retry(self, id: WriteID, ops: Iterable[Op], *, then: Iterable[FollowUp] = (), parts: Iterable[Part] = (), timeout: float | None = 30) -> Outcome:
        """Sends a write under the given id, from any process, and returns its one true outcome."""
        return settle.impossible(id) or self._parts().writer.retry(id, content(id.key, ops, then, parts), deadline_in(timeout))

    def cancel(self, id: WriteID, *, timeout: float | None = 30) -> Outcome:
        """Returns a write's result if it has applied, and otherwise makes sure that it never will."""
        try:
            return settle.impossible(id) or settle.cancel(self._parts().transport, id, _within(timeout))
        except Unavailable as error:
            return Unknown(id, error.cause, error.reason)

    def outcome(self, id: WriteID, *, timeout: float | None = 30) -> Outcome:
        """Looks up what became of a write, and changes nothing."""
        try:
            return settle.impossible(id) or outcome_of(id, settle.look_up(self._parts().transport, id, _within(timeout)).body)
        except Unavailable as error:
            return Unknown(id, error.cause, error.reason)

    def get(self, key: str, *, max_stale: float = 0, timeout: float | None = 30) -> Record | None:
        """Reads a record, with every write that has been acknowledged. None means never written."""
        body = self._parts().transport.read("/v1/record", {"key": text(key)} | _stale(max_stale), _within(timeout))
        return None if body is None else record_of(body)

    def get_all(self, keys: Iterable[str], *, last: int = 0, max_stale: float = 0, timeout: float | None = 30) -> list[Record | None]:
        """Reads up to 1,000 records in one round trip, each with the last so many events of its histories. They are no snapshot of one moment."""
        if isinstance(keys, str):
            raise TypeError("keys must be a list of keys, not a str")
        if len(keys := [text(key) for key in keys]) > _MAX_KEYS or not all(fits(key, MAX_KEY_BYTES) for key in keys):
            raise ValueError(f"a call takes up to {_MAX_KEYS} keys, of 1 to {MAX_KEY_BYTES} bytes each")
        query = {"keys": keys, "last": integer(last, 0, _MAX_PAGE_EVENTS), **_stale(max_stale)}
        body = self._parts().transport.read("/v1/records", query, _within(timeout), post=True) if keys else None
        return [record_of(record) if record.get("found") else None for record in body["records"]] if body else []

    def list_records(
        self, prefix: str = "", *, after: str = "", page_size: int = _MAX_KEYS, timeout: float | None = 30
    ) -> Iterator[tuple[str, Record]]:
        """Yields the keys with a prefix and their records, in the keys' order. The timeout is for each page.

        Each page has every write that was acknowledged before it. Together they are no snapshot of one moment.
        """
        following: str | None = after or ""
        while following is not None:
            page = self.list_page(prefix, after=following, limit=page_size, timeout=timeout)
            yield from page.records.items()
            following = page.next

    def list_page(self, prefix: str = "", *, after: str = "", limit: int = 100, timeout: float | None = 30) -> RecordPage:
        """Reads one page of records, 1,000 at most. It may be short or empty, and still not be the last."""
        if not all(not text(bound) or fits(bound, MAX_KEY_BYTES) for bound in (prefix, after)):
            raise ValueError(f"prefix and after have up to {MAX_KEY_BYTES} bytes")
        query = {"prefix": text(prefix), "after": text(after), "limit": integer(limit, 0)}
        body = self._parts().transport.read("/v1/records", query, _within(timeout)) or {}
        return RecordPage({record["key"]: record_of(record) for record in body.get("records", [])}, body.get("next"))

    def history(
        self, key: str, field: str, *, start: int = 0, limit: int = 100, newest_first: bool = False, max_stale: float = 0, timeout: float | None = 30,
    ) -> Page:
        """Reads one page of a history. Positions count from 1, and 0 means the first that is kept. A limit of 0 means 100.

        With newest_first the page goes backwards from start, and 0 means the newest event. Nodes before format 9 refuse that.
        """
        order = {"order": "newest"} if newest_first else {}
        return page_of(self._page(key, field, {"from": integer(start, 0), "limit": integer(limit, 0), **order, **_stale(max_stale)}, _within(timeout)))

    def newest(self, key: str, field: str, count: int, *, max_stale: float = 0, timeout: float | None = 30) -> Page:
        """Reads the newest events of a history, 1,000 at most, oldest first."""
        count, patience = min(integer(count, 0), _MAX_PAGE_EVENTS), _within(timeout)
        if (stale := _stale(max_stale)) and count and "next" not in (body := self._page(key, field, {"last": count, **stale}, patience)):
            return page_of(body)  # Several pages need a cursor, which only the owner can give.
        events, query = [], {"last": count}
        while len(events) < count:  # A page that is full ends before the newest.
            body = self._page(key, field, query, patience)
            events += page_of(body).events
            if "next" not in body:
                break
            query = {"cursor": body["cursor"], "limit": count - len(events)}
        return Page(events, None, None)

    def follow(self, key: str, field: str, cursor: str | None = None) -> Iterator[Page]:
        """Yields a feed's events as they come, from a saved cursor or else from the first, and waits out any outage."""
        query = {"key": text(key), "field": text(field), "cursor": text(cursor or "new")}
        feed = Feed(query["key"])
        while True:
            body = self._parts().transport.read_feed(feed, query)
            page = page_of(body, body["cursor"])
            query["cursor"] = page.cursor
            if page.events:
                yield page

    def changes(
        self,
        cursor: str | None = None,
        *,
        start: str | datetime = "oldest",
        follow: bool = False,
        prefix: str = "",
        part: int = 1,
        parts: int = 1,
        name: str = "",
        accept_loss: bool = False,
        max_bytes: int = 1 << 20,
    ) -> Iterator[ChangePage]:
        """Yields every applied write, follow-up and expiry once, in order for each key, and waits out any outage.

        Without a saved cursor, start is "oldest", "now", "records" or, in format 9, a time with its zone. Without follow, the pages
        end once they have every change that was acknowledged before the first. docs/clients/changes.md has the rest.
        """
        if isinstance(start, datetime):
            if start.utcoffset() is None:
                raise ValueError("start must have a time zone")
            accept_loss = accept_loss and not cursor  # A request has a cursor or a time, so the time can't say where lost shards go on.
            cursor, start = cursor or start.astimezone(timezone.utc).isoformat(), "oldest"
        texts = {"cursor": text(cursor or ""), "from": text(start).upper(), "prefix": text(prefix), "name": text(name)}
        if sum(map(len, texts.values())) > _MAX_CURSOR:
            raise ValueError("the cursor, the prefix or the name is far too long")
        numbers = {"part": integer(part, 0), "parts": integer(parts, 0), "maxBytes": integer(max_bytes, 0), "acceptLoss": accept_loss}
        return pages(lambda: self._parts().transport, texts | numbers, follow)

    def close(self) -> None:
        """Ends all retrying. A write that has left ends as Unknown, and one that waits for its turn as not sent."""
        self._closed = True
        (parts := self._parts()).transport.close()
        if parts.batcher:
            parts.batcher.stop()

    def __enter__(self) -> "Client":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _parts(self) -> _Parts:
        """After a fork, the parent's connections would bring the parent's answers, and its locks may be held for good."""
        pid = os.getpid()
        if pid not in self._by_process:
            transport = Transport(self._nodes, self._tls, self._token, self._cluster)
            if self._closed:
                transport.close()
            self._by_process.setdefault(pid, _Parts(self._name, transport))
            for other in set(self._by_process) - {pid}:
                self._by_process.pop(other, None)
        return self._by_process[pid]

    def _page(self, key: str, field: str, query: dict, patience: Patience) -> dict:
        query = {"key": text(key), "field": text(field)} | ({} if "max_stale" in query or "order" in query else {"cursor": "new"}) | query
        return self._parts().transport.read("/v1/history", query, patience) or {}


def _stale(seconds: float) -> dict[str, str]:
    if isinstance(seconds, bool) or not seconds >= 0:
        raise ValueError(f"max_stale is a number of seconds from 0 up, and not {seconds}")
    millis = int(min(seconds * 1000, 2**32 - 1))
    return {"max_stale": f"{millis}ms"} if millis else {}


def _within(timeout: float | None) -> Patience:
    return Patience(deadline_in(timeout), in_line=True)


async def _awaited(future: Future[Outcome]) -> Outcome:
    from . import awaiting  # asyncio takes longer to import than all of this library.

    return await awaiting.awaited(future)
