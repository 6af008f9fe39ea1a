"""The five ways in which a write can end."""

import json
from dataclasses import dataclass, field
from typing import Any

from .checks import integer, text
from .ops import Content


@dataclass(frozen=True)
class WriteID:
    """Client and seq name a write, and key finds its shard. Save all its fields."""

    client: str
    seq: int
    key: str
    # The history of the cluster that it was made in, so that a restore or a recovery can't be taken for that.
    lineage: str = field(default="", compare=False)
    # A hash of the key, or 0. With another key the id is refused, as that key's shard would apply it again.
    seal: int = field(default=0, compare=False)

    def __post_init__(self) -> None:
        object.__setattr__(self, "client", text(self.client))
        object.__setattr__(self, "key", text(self.key))
        object.__setattr__(self, "lineage", text(self.lineage))
        # An id that was saved as JSON or in a table may come back with its numbers as text.
        object.__setattr__(self, "seq", int(self.seq) if isinstance(self.seq, str) else integer(self.seq))
        object.__setattr__(self, "seal", int(self.seal))


@dataclass(frozen=True)
class Applied:
    """The write applied, once. There is a result for each operation. After a restore, the state of a record that was erased may be None."""

    id: WriteID
    results: list[int | str | bool | None]
    # The results of each part. From `cancel` and `outcome` a part's states are None, and a token for prefixes gets no such results.
    parts: list[list[int | str | bool | None]] = field(default_factory=list)


@dataclass(frozen=True)
class _Failed:
    # None only with the cause NOT_SENT.
    id: WriteID | None
    cause: str
    reason: str


@dataclass(frozen=True)
class NotApplied(_Failed):
    """The write has not applied and never will, so it may be issued again."""

    # That of the record whose condition failed, if the write has parts.
    failed_key: str = ""
    # The index of the operation whose condition failed, among those for its record.
    failed_op: int | None = None
    # What that operation's field held when the write was decided, before any of the write's operations:
    # a counter's total, a state, or a history's length. It is None where the cluster may not tell the value.
    current: int | str | None = None


class Invalid(_Failed):
    """The cluster would not take the write. Mend it."""


class Expired(_Failed):
    """The write may have applied, so long ago that the cluster no longer knows."""


class Unknown(_Failed):
    """The write may have applied, or may yet. Retry or cancel its id, and never issue it again."""


Outcome = Applied | NotApplied | Invalid | Expired | Unknown

_FAILURES = {"NOT_APPLIED": NotApplied, "INVALID": Invalid, "EXPIRED": Expired}


def outcome_of(id: WriteID, answer: dict[str, Any], write: Content | None = None) -> Outcome:
    """The answer to a look-up or a cancel lacks the parts' states and the failed key. The write, if it is known, has those."""
    answer = answer.get("original") or answer  # An id that has expired may still have its result.
    if answer.get("outcome") == "APPLIED":
        return Applied(id, [result_of(result) for result in answer.get("results", [])], _parts_of(answer["with"], write) if "with" in answer else [])
    if answer.get("cause") == "CONDITION_FAILED":
        failed_key = dict(enumerate(write.part_keys)).get(answer.get("failedPart", -1), write.key) if write and write.part_keys else ""
        return NotApplied(id, answer["cause"], answer.get("reason", ""), failed_key, answer.get("failedOp"), result_of(answer.get("current", {})))
    failure = _FAILURES.get(answer.get("outcome", ""), Unknown)
    return failure(id, answer.get("cause", ""), answer.get("reason", ""))


def _parts_of(answered: list[dict[str, Any]], write: Content | None) -> list[list[int | str | bool | None]]:
    parts = [[result_of(result) for result in part.get("results", [])] for part in answered]
    for results, part in zip(parts, json.loads(write.json).get("with", []) if write else []):
        for i, (result, op) in enumerate(zip(results, part["ops"])):
            if result is None:
                results[i] = (op.get("move") or op.get("set") or {}).get("to")
    return parts


def result_of(result: dict[str, int | str | bool]) -> int | str | bool | None:
    for name, value in result.items():
        return value if name in ("state", "existed") else int(value)
    return None
