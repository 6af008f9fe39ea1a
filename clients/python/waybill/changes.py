"""The stream of all changes: docs/clients/changes.md."""

from dataclasses import dataclass
from typing import Any, Callable, Iterator

from .ops import Op
from .outcomes import result_of
from .reads import Record, record_of

# A node holds a request for so long, which is well within the silence that a link allows.
_WAIT_MILLIS = 2000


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


def pages(ask: Callable[[dict[str, Any]], Any], request: dict[str, Any], follow: bool) -> Iterator[ChangePage]:
    while True:
        body = ask(request)
        page = ChangePage([_change_of(change) for change in body["changes"]], body["cursor"], int(body.get("through", 0)), body.get("lost", []))
        yield page
        if not follow and page.through >= request.setdefault("until", int(body["now"]) + 1):
            return
        request.update(cursor=page.cursor, waitMillis=_WAIT_MILLIS, acceptLoss=request["acceptLoss"] and body.get("more", False))


def _change_of(body: dict[str, Any]) -> Change:
    results = [result_of(result) for result in body.get("results", ())]
    record = record_of(body["record"]) if "record" in body else None
    place = body.get("kind", "WRITE"), body["shard"], int(body["position"]), int(body["time"]), body["key"]
    return Change(*place, body.get("client", ""), int(body.get("seq", 0)), body.get("ops", []), results, record)
