"""A queued write, as its row in the outbox's file has it."""

import json
import re

from . import outcomes
from .dispatcher import result_of
from .machine import Save, Write
from .ops import Content, stored_content
from .outcomes import Outcome, WriteID
from .queue import Entry

_STATE = ("stream", "client", "seq", "void", "lineage", "floor", "former", "since", "release")
# These are outside the state, where 1.3.0 passes them over.
_BESIDE_STATE = ("heard", "floor_lineage")
# 1.3.0 could not read an outcome that has these fields.
_OF_PARTS = ("parts", "failed_key")
# Nor these, which any write may have. So they lie outside the outcome, where 1.3.0 passes them over.
_OF_FAILURE = ("failed_op", "current")
# The room that a row keeps for its id and result, and for each operation's part of that.
_STATE_ROOM, _OP_ROOM = 512, 32
# A state that an operation sets, which its result repeats. Any quote inside a text is escaped, so no text can pass for one.
_TARGET = re.compile(r'"to":("(?:[^"\\]|\\.)*")')


def new_text(write: Content, note: str, save: Save) -> str:
    """Blanks keep the room for its id and result inside the file, where no other program can take it."""
    texts = [save.key, *write.part_keys, *map(json.loads, _TARGET.findall(write.json))]
    return text_of(write, note, save) + " " * (_STATE_ROOM + len(json.dumps(texts)) + _OP_ROOM * write.op_count)


def text_of(write: Content, note: str, save: Save) -> str:
    """Older rows have a "write". These must not, as 1.0.0 opens a file of any version, and would give that another id."""
    rest: Entry = {"note": note}
    if save.result:
        outcome = result_of(save, save.result, write)
        fields = {name: value for name, value in vars(outcome).items() if write.part_keys or name not in _OF_PARTS}
        fields["kind"] = type(outcome).__name__
        rest |= {name: value for name in _OF_FAILURE if (value := fields.pop(name, None)) is not None}
        rest |= {"id": vars(fields.pop("id")), "outcome": fields}
    else:
        rest["state"] = {name: value for name in _STATE if (value := getattr(save, name))}
        rest |= {name: value for name in _BESIDE_STATE if (value := getattr(save, name))}
    return f'{{"content":{write.json},{json.dumps(rest)[1:]}'


def content_in(row: Entry) -> Content:
    return stored_content(row.get("content") or row["write"])


def outcome_in(row: Entry) -> Outcome:
    fields = row["outcome"] | {"id": WriteID(**row["id"])} | {name: row[name] for name in _OF_FAILURE if name in row}
    outcome: Outcome = getattr(outcomes, fields.pop("kind"))(**fields)
    return outcome


def state_in(number: int, row: Entry) -> Write:
    write = content_in(row)
    beside = {name: row[name] for name in _BESIDE_STATE if name in row}
    state = Write(number, write.key, write.size, part_keys=write.part_keys, **beside, **row.get("state", {}))
    if "state" in row:
        return state
    # 1.1.0 gave each write an identity, and noted a cancel of the seq after its id's. 1.0.0 did neither.
    state.stream, state.floor = row.get("client", ""), max(row.get("floor", 0) - 1, 0)
    state.release = "1.1.0" if state.stream else "1.0.0"
    if "id" in row:
        client, state.seq = row["id"]["client"], int(row["id"]["seq"])
        state.stream = state.stream or f"{client.rpartition('/')[0]}/{state.seq:016x}"  # Its backup must come to the same, under any name.
        state.client = "" if client == state.stream else client
        if row.get("cancelling"):
            state.floor = state.seq + 1
    return state
