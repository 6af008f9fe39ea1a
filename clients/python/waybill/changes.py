"""The stream of all changes: docs/clients/changes.md."""

from dataclasses import dataclass
from typing import Any, Callable, Iterator

from .clock import uptime
from .errors import Unavailable
from .ops import Op
from .outcomes import result_of
from .reads import Record, record_of
from .transport import Patience, Transport

# A node holds a request for so long, which is well within the silence that a link allows.
_WAIT_MILLIS = 2000
# A node gives a page 30 s to arrive. So after one that did not, pages are smaller, down to the least. They grow again while they take under _QUICK seconds.
_DEFAULT_SIZE, _LEAST_SIZE, _QUICK = 1 << 20, 16 << 10, 3


@dataclass(frozen=True)
class Change:
    # WRITE, FOLLOW_UP, EXPIRY or RECORD.
    kind: str
    shard: int
    # It rises from one change of a shard to the next.
    position: int
    # Cluster time in microseconds.
    time: int
    key: str
    # A write or a follow-up has the write's id, its operations as HTTP has them, and a result for each.
    client: str
    seq: int
    ops: list[Op]
    results: list[int | str | bool | None]
    record: Record | None


@dataclass(frozen=True)
class ChangePage:
    changes: list[Change]
    # Save it with the effects of these changes, even if there are none.
    cursor: str
    # Every change that was acknowledged before this cluster time has been given.
    through: int
    # The shards in which this page has accepted a loss.
    lost: list[int]
    # Another after each recovery or restore, when positions may go back.
    lineage: str = ""


def pages(transport: Callable[[], Transport], request: dict[str, Any], follow: bool) -> Iterator[ChangePage]:
    size = wanted = request["maxBytes"] or _DEFAULT_SIZE
    while True:
        began, patience = uptime(), Patience(gives_up=lambda last: last.cause == "UNREACHABLE" and size > _LEAST_SIZE)
        try:
            body = transport().read("/v1/changes", request | {"maxBytes": size}, patience, post=True) or {}
        except Unavailable as error:
            if error.cause != "UNREACHABLE" or size <= _LEAST_SIZE:
                raise
            size = max(size // 4, _LEAST_SIZE)
            continue
        if uptime() - began < _QUICK and body.get("more"):
            size = min(2 * size, wanted)
        changes = [_change_of(change) for change in body["changes"]]
        page = ChangePage(changes, body["cursor"], int(body.get("through", 0)), body.get("lost", []), body.get("lineage", ""))
        yield page
        if not follow and page.through >= request.setdefault("until", int(body["now"]) + 1):
            return
        request.update(cursor=page.cursor, waitMillis=_WAIT_MILLIS, acceptLoss=request["acceptLoss"] and body.get("more", False))


def _change_of(body: dict[str, Any]) -> Change:
    results = [result_of(result) for result in body.get("results", ())]
    record = record_of(body["record"]) if "record" in body else None
    place = body.get("kind", "WRITE"), body["shard"], int(body["position"]), int(body["time"]), body["key"]
    return Change(*place, body.get("client", ""), int(body.get("seq", 0)), body.get("ops", []), results, record)
