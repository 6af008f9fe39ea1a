"""Lets the conformance suite drive the Python library."""

import json
import re
import ssl
import sys
from concurrent.futures import ThreadPoolExecutor, wait
from datetime import datetime
from pathlib import Path

import waybill


def op_of(op):
    match op:
        case {"add": add}:
            return waybill.add(add["field"], number(add["amount"]), min=number(add.get("min")), max=number(add.get("max")))
        case {"append": append}:
            return waybill.append(append["field"], append["event"])
        case {"move": move}:
            return waybill.move(move["field"], move["from"], move["to"])
        case {"set": set}:
            return waybill.set_state(set["field"], set["to"])
        case {"delete": delete}:
            return waybill.delete(delete["field"])
        case {"trim": trim}:
            return waybill.trim(trim["field"], number(trim["before"]))
        case {"expire": expire}:
            return waybill.expire(expire["ttl_seconds"])


def number(value):
    return int(value) if isinstance(value, str) else value


def strings(fields):
    return {name: str(value) for name, value in fields.items()}


def show_id(id: waybill.WriteID) -> dict[str, object]:
    return strings(vars(id)) | {"seal": id.seal}


def show(outcome):
    reply = {"outcome": re.sub("(?<=.)([A-Z])", r"_\1", type(outcome).__name__).upper()}
    if outcome.id:
        reply["id"] = show_id(outcome.id)
    if isinstance(outcome, waybill.Applied):
        return reply | {"results": show_results(outcome.results), "parts": [show_results(results) for results in outcome.parts]}
    if isinstance(outcome, waybill.NotApplied):
        reply |= {"failedKey": outcome.failed_key, "failedOp": outcome.failed_op, "current": show_results([outcome.current])[0]}
    return reply | {"cause": outcome.cause, "reason": outcome.reason}


def show_results(results):
    return [result if result is None or isinstance(result, str) else json.dumps(result) for result in results]


def show_page(page):
    return {"events": [strings(vars(event)) for event in page.events], "next": str(page.next or ""), "cursor": page.cursor}


def show_record(record, field=None):
    events = show_page(record.events[field]) if record and field in record.events else {}
    return events | {kind: strings(getattr(record, kind)) for kind in ("counters", "states", "histories") if record}


def changes(command):
    shown, options = [], {name: command[name] for name in ("start", "part", "parts", "follow")}
    if ":" in options["start"]:
        options["start"] = datetime.fromisoformat(options["start"].replace("Z", "+00:00"))
    for page in client.changes(command["cursor"], prefix=command["key"], accept_loss=command.get("acceptLoss", False), **options):
        for c in page.changes:
            more = {"client": c.client, "seq": str(c.seq), "event": c.ops[1]["append"]["event"]} if c.ops else {"counters": len(c.record.counters)}
            shown.append({"kind": c.kind, "key": c.key, "position": str(c.position), "results": list(map(str, c.results))} | more)
        if shown and command["follow"]:
            break
    return {"changes": shown, "cursor": page.cursor}


def run(command):
    key, ops, number = command.get("key"), map(op_of, command.get("ops", [])), command.get("number")
    others = {
        "then": [waybill.follow_up(f["key"], map(op_of, f["ops"])) for f in command.get("then", [])],
        "parts": [waybill.part(p["key"], map(op_of, p["ops"])) for p in command.get("with", [])],
    }
    if id := command.get("id"):
        id = waybill.WriteID(id["client"], int(id["seq"]), id["key"], id.get("lineage", ""), id.get("seal", 0))
    stale = {"max_stale": command.get("max_stale_ms", 0) / 1000}
    timeout = command.get("timeout_ms", settings["timeout_ms"]) / 1000
    match command["do"]:
        case "new_id":
            return {"id": show_id(client.new_id(key, timeout=timeout))}
        case "write":
            return show(client.write(key, ops, **others, timeout=timeout))
        case "retry":
            return show(client.retry(id, ops, **others, timeout=timeout))
        case "cancel":
            return show(client.cancel(id, timeout=timeout))
        case "outcome":
            return show(client.outcome(id, timeout=timeout))
        case "get":
            return show_record(client.get(key, **stale))
        case "records":
            return {"records": [show_record(record, command["field"]) for record in client.get_all(command["keys"], last=command["limit"], **stale)]}
        case "list":
            listed = client.list_records(key, after=command["cursor"], page_size=command["limit"])
            return {"records": [{"key": found, **show_record(record)} for found, record in listed]}
        case "write_async":
            futures.append(client.write_async(key, ops, **others))
            return {"number": len(futures)}
        case "wait_async":
            return show(futures[number - 1].result())
        case "history":
            return show_page(client.history(key, command["field"], start=command["from"], limit=command["limit"], **stale))
        case "history_newest_first":
            return show_page(client.history(key, command["field"], start=command["from"], limit=command["limit"], newest_first=True, **stale))
        case "newest":
            return show_page(client.newest(key, command["field"], command["limit"], **stale))
        case "follow":
            return show_page(next(client.follow(key, command["field"], command["cursor"])))
        case "changes":
            return changes(command)
        case "put":
            return {"number": outbox.put(key, ops, **others, note=command["note"])}
        case "last":
            return {"number": outbox.last()}
        case "wait":
            settled = outbox.wait(number)
            return show(settled.outcome) | {"note": settled.note}
        case "forget":
            outbox.forget(number)
            return {}
        case "status":
            return {"trouble": repr(trouble) if (trouble := (outbox or client).trouble) else ""}
        case "read_file":
            Path(command["file"]).read_bytes()
            return {}
        case "close":
            (outbox or client).close()
            return {}


def reply_to(command):
    try:
        return run(command)
    except waybill.Refused as refusal:
        return {"cause": refusal.cause}
    except Exception as error:
        return {"error": repr(error), "doubt": type(error).__name__ == "InDoubt"}


settings = json.loads(sys.stdin.readline())
try:
    client = waybill.Client(
        settings["name"],
        settings["nodes"],
        tls=ssl.create_default_context(cafile=settings["ca"]) if settings["ca"] else None,
        token=settings["token"],
        renew_token=Path(settings["token_file"]).read_text,
        cluster=settings.get("cluster", ""),
    )
    outbox = waybill.Outbox(settings["outbox"], client) if "outbox" in settings else None
    second_outbox = waybill.Outbox(settings["second_outbox"], client) if "second_outbox" in settings else None
except Exception as error:
    print(json.dumps({"error": repr(error)}), flush=True)
    sys.exit()
print("{}", flush=True)
threads, begun, futures = ThreadPoolExecutor(100), {}, []
for line in sys.stdin:
    command, reply = json.loads(line), {}
    if command["do"] == "join":
        reply = begun.pop(command["ticket"]).result()
    elif "ticket" in command:
        line_of = client._parts().writer.turns.line  # Nothing else shows that a call on another thread has its place.
        ahead = set(line_of())
        call = begun[command["ticket"]] = threads.submit(reply_to, command)
        while command.get("in_order") and ahead.issuperset(line_of()) and wait([call], 0.001).not_done:
            pass
    else:
        reply = reply_to(command)
    print(json.dumps(reply), flush=True)
