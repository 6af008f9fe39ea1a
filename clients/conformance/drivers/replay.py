"""Plays transcripts to the Python library's machine, and prints how many lines it has followed."""

import dataclasses
import itertools
import json
import sys

from waybill.machine import Answer, Machine, Reply, Write

NAMES = {
    "source": "from", "target": "to", "part_keys": "with", "floor_lineage": "floorLineage",
    "wake_at": "wakeAt", "out_of_scope": "outOfScope", "kept_from": "keptFrom", "claims_lost": "claimsLost", "without_parts": "withoutParts",
}
FIELDS = {its: name for name, its in NAMES.items()}


def plain(value):
    """Turns a message into JSON, without its zero values."""
    if dataclasses.is_dataclass(value):
        fields = ((field.name, getattr(value, field.name)) for field in dataclasses.fields(value))
        return {NAMES.get(name, name): plain(its) for name, its in fields if its}
    return [plain(item) for item in value] if isinstance(value, list) else value


def reply_of(fields):
    answers = [Answer(**{FIELDS.get(name, name): its for name, its in answer.items()}) for answer in fields.pop("answers", [])]
    refusal = Answer(**fields.pop("refusal")) if "refusal" in fields else None
    return Reply(answers=answers, refusal=refusal, stuck_shards=fields.pop("stuckShards", []), **fields)


def play(event):
    global machine
    now = event.get("now", 0)
    match event["event"]:
        case "open":
            config, tags = event["config"], (f"{event['tags']}{n}" for n in itertools.count(1))
            writes = [Write(**{FIELDS.get(name, name): its for name, its in write.items()}) for write in event.get("writes", [])]
            machine = Machine(
                config["name"], config["maxInFlight"], config["jitter"], tags.__next__, writes, config["epoch"], config.get("heard", 0), config.get("past", "")
            )
        case "token":
            machine.token(event.get("issued", 0), event.get("expires", 0))
        case "put":
            machine.put(now, event["number"], event["key"], event.get("with", []), event.get("size", 0))
        case "answered":
            machine.answered(now, event["id"], reply_of(event["reply"]) if "reply" in event else None)
        case "unsaved":
            machine.unsaved()
        case "shouldWait":
            return machine.should_wait(now, event["key"]) or None
        case "step":
            return plain(machine.step(now))
        case _:
            raise ValueError(event)


count = 0
for file in sys.argv[1:]:
    with open(file, encoding="utf-8") as lines:
        for number, line in enumerate(lines, 1):
            event = json.loads(line)
            if (got := play(event)) != (want := event.get("output", event.get("wait"))):
                sys.exit(f"{file}:{number} has\n{want}\nand the machine gives\n{got}")
            count += 1
print(count)
