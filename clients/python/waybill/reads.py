"""What reads return."""

from dataclasses import dataclass, field


@dataclass(frozen=True)
class Record:
    counters: dict[str, int]
    states: dict[str, str]
    # The length of each history.
    histories: dict[str, int]
    # Cluster time in microseconds, or 0 for never.
    expires_at: int
    # From get_all: the newest events of each history.
    events: dict[str, "Page"] = field(default_factory=dict)


@dataclass(frozen=True)
class RecordPage:
    # In the order of the keys.
    records: dict[str, Record]
    # The following page's after, or None on the last.
    next: str | None


@dataclass(frozen=True)
class Event:
    position: int
    event: str
    # The id of the write that appended it.
    client: str
    seq: int


@dataclass(frozen=True)
class Page:
    events: list[Event]
    # Where the next page starts, or None on the last.
    next: int | None
    # From follow: save it with the effects of these events, and give it to follow after a restart.
    cursor: str | None


def record_of(body: dict) -> Record:
    def numbers(kind: str) -> dict[str, int]:
        return {name: int(n) for name, n in body.get(kind, {}).items()}

    events = {name: page_of(page) for name, page in body.get("events", {}).items()}
    return Record(numbers("counters"), body.get("states", {}), numbers("histories"), int(body.get("expiresAt", 0)), events)


def page_of(body: dict, cursor: str | None = None) -> Page:
    events = [Event(int(e["position"]), e.get("event", ""), e["client"], int(e["seq"])) for e in body.get("events", [])]
    return Page(events, int(body.get("next", 0)) or None, cursor)
