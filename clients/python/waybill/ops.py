"""The operations of a write, in the form that goes over HTTP."""

import json
import re
from typing import Any, Iterable, NamedTuple

from .checks import MAX_KEY_BYTES, fits, integer, text

Op = dict[str, dict[str, Any]]
FollowUp = dict[str, Any]
Part = dict[str, Any]

# That fits the largest write, if each of JSON's escapes counts as one byte.
_MAX_WRITE_BYTES = 300_000
_MAX_PARTS = 16
_ESCAPE = re.compile(rb"\\u....|\\.")
json_of = json.JSONEncoder(ensure_ascii=False, allow_nan=False, separators=(",", ":")).encode


class Content(NamedTuple):
    """A write without its id. It is kept as JSON, which is made once, and which the caller can no longer change."""

    key: str
    json: str
    # In bytes.
    size: int
    # With those of its parts.
    op_count: int
    part_keys: tuple[str, ...] = ()


def add(field: str, amount: int, *, min: int | None = None, max: int | None = None) -> Op:
    """Adds to a counter, unless the total would pass min or max. The result is the total."""
    bounds = {name: str(integer(n)) for name, n in (("min", min), ("max", max)) if n is not None}
    return {"add": {"field": text(field), "amount": str(integer(amount))} | bounds}


def append(field: str, event: str) -> Op:
    """Adds an event to a history. The result is its position."""
    return {"append": {"field": text(field), "event": text(event)}}


def move(field: str, source: str, target: str) -> Op:
    """Changes a state, if it is source. One that was never set is "". The result is the new state."""
    return {"move": {"field": text(field), "from": text(source), "to": text(target)}}


def expire(seconds: int) -> Op:
    """Sets the record's time to live, or clears it with 0. The result is the deadline, in cluster time."""
    return {"expire": {"ttl_seconds": integer(seconds, 0, 2**32 - 1)}}


def set_state(field: str, target: str) -> Op:
    """Sets a state, whatever it was. The result is the new state."""
    return {"set": {"field": text(field), "to": text(target)}}


def delete(field: str) -> Op:
    """Deletes a field of any kind. The result is whether it was there."""
    return {"delete": {"field": text(field)}}


def trim(field: str, before: int) -> Op:
    """Drops a history's events below a position. The result is the first position that is kept."""
    return {"trim": {"field": text(field), "before": str(integer(before, 0, 2**64 - 1))}}


def follow_up(key: str, ops: Iterable[Op]) -> FollowUp:
    """Operations on another record, which apply exactly once if the write that has them does."""
    return {"key": text(key), "ops": list(ops)}


def part(key: str, ops: Iterable[Op]) -> Part:
    """Operations on another record, which apply together with the write that has them, or not at all. They may have conditions."""
    return {"key": text(key), "ops": list(ops)}


def content(key: str, ops: Iterable[Op], then: Iterable[FollowUp], parts: Iterable[Part] = ()) -> Content:
    write: dict[str, Any] = {"key": text(key), "ops": list(ops), "then": list(then)}
    if parts := list(parts):  # Older nodes refuse the field, even if it is empty.
        write["with"], keys = parts, {key, *(each["key"] for each in parts)}
        if not len(parts) < len(keys) <= 1 + _MAX_PARTS or not all(fits(each, MAX_KEY_BYTES) for each in keys):
            raise ValueError(f"a write has up to {_MAX_PARTS} parts, each with a key of its own of 1 to {MAX_KEY_BYTES} bytes")
    data = (written := json_of(write)).encode()
    # A node may hang up on such a write, or a gateway refuse it, which would look like an outage.
    if not fits(key, MAX_KEY_BYTES) or len(data) > _MAX_WRITE_BYTES and len(_ESCAPE.sub(b"?", data)) > _MAX_WRITE_BYTES:
        raise ValueError(f"a key has 1 to {MAX_KEY_BYTES} bytes, and a write at most {_MAX_WRITE_BYTES}")
    if "null" in written:
        json.loads(written, object_hook=_without_none)
    return _content_of(write, written, len(data))


def stored_content(write: dict[str, Any]) -> Content:
    """An outbox of 1.0.0 may hold half of a surrogate pair. It goes as JSON's escape, and is refused."""
    data = json.dumps(write, ensure_ascii=False, separators=(",", ":")).encode(errors="backslashreplace")
    return _content_of(write, data.decode(), len(data))


def _content_of(write: dict[str, Any], written: str, size: int) -> Content:
    if not (parts := write.get("with")):
        return Content(write["key"], written, size, len(write["ops"]))
    return Content(write["key"], written, size, sum(len(each["ops"]) for each in (write, *parts)), tuple(text(each["key"]) for each in parts))


def key_alone(key: str, trace: bool = False, fate_suffices: bool = False) -> str:
    return json.dumps({"key": key} | ({"trace": True} if trace else {}) | ({"fateSuffices": True} if fate_suffices else {}))


def with_id(client: str, seq: int, lineage: str, write: str, after: int = 0) -> str:
    """Adds an id to the JSON of a write, or of a key alone."""
    more = (f'"lineage":{json_of(lineage)},' if lineage else "") + (f'"after":"{after}","strict":true,' if after else "")
    return f'{{"client":{json_of(client)},"seq":"{seq}",{more}{write[1:]}'


def _without_none(fields: dict) -> dict:
    if None in fields.values():  # A node would take it for 0 or "".
        raise TypeError("an operation has None for a value")
    return fields
