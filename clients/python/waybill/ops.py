"""The operations of a write, in the form that goes over HTTP."""

import json
from typing import Any, Iterable

Op = dict[str, dict[str, Any]]
FollowUp = dict[str, Any]

_MAX_KEY_BYTES = 512
_MAX_WRITE_BYTES = 1_000_000


def add(field: str, amount: int, *, min: int | None = None, max: int | None = None) -> Op:
    """Adds to a counter, unless the total would pass min or max. The result is the total."""
    numbers = {"amount": amount, "min": min, "max": max}
    return {"add": {"field": field} | {name: str(n) for name, n in numbers.items() if n is not None}}


def append(field: str, event: str) -> Op:
    """Adds an event to a history. The result is its position."""
    return {"append": {"field": field, "event": event}}


def move(field: str, source: str, target: str) -> Op:
    """Changes a state, if it is source. One that was never set is "". The result is the new state."""
    return {"move": {"field": field, "from": source, "to": target}}


def expire(seconds: int) -> Op:
    """Sets the record's time to live, or clears it with 0. The result is the deadline, in cluster time."""
    return {"expire": {"ttl_seconds": seconds}}


def set_state(field: str, target: str) -> Op:
    """Sets a state, whatever it was. The result is the new state."""
    return {"set": {"field": field, "to": target}}


def delete(field: str) -> Op:
    """Deletes a field of any kind. The result is whether it was there."""
    return {"delete": {"field": field}}


def trim(field: str, before: int) -> Op:
    """Drops a history's events below a position. The result is the first position that is kept."""
    return {"trim": {"field": field, "before": str(before)}}


def follow_up(key: str, ops: Iterable[Op]) -> FollowUp:
    """Operations on another record, which apply exactly once if the write that has them does."""
    return {"key": key, "ops": list(ops)}


def content(key: str, ops: Iterable[Op], then: Iterable[FollowUp]) -> dict:
    """Returns a write without its id, as a copy that the caller can no longer change."""
    text = json.dumps({"key": key, "ops": list(ops), "then": list(then)})
    # A node may hang up on such a write, which would look like an outage.
    if not 0 < len(key.encode()) <= _MAX_KEY_BYTES or len(text) > _MAX_WRITE_BYTES:
        raise ValueError(f"a key has 1 to {_MAX_KEY_BYTES} bytes, and a write at most {_MAX_WRITE_BYTES}")
    return json.loads(text)
