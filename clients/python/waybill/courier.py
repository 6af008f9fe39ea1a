"""Makes the machine's calls over HTTP, once each."""

import threading
from typing import Any
from urllib.parse import urlencode

from .clock import uptime
from .errors import Unavailable
from .machine import Answer, Call, Item, Reply
from .ops import Content, append, content, key_alone, move, with_id
from .response import Response
from .transport import Transport

_CLAIMS_PREFIX, _CLAIMS_PER_PAGE = "\ufdd0outbox/", 100
# Many calls may be refused at once, and so may each new token. So the pause between renewals grows, until a node takes one.
_FIRST_PAUSE, _MAX_PAUSE = 0.25, 30.0


class Courier:
    def __init__(self, transport: Transport) -> None:
        self._transport = transport
        self._renewing = threading.Lock()
        self._pause = self._renew_at = 0.0
        # Why the last renewal failed, or "".
        self.renewal_failure = ""

    def send(self, call: Call, writes: list[Content]) -> Response:
        """The writes are those of the call's items."""
        response = self._transport.once(*_request_of(call, writes))
        if call.kind != "greet" and response.now and response.cause != "UNAUTHENTICATED":
            self._pause, self.renewal_failure = 0, ""
        return response

    def renew(self, refused: str) -> None:
        token, monitor = self._transport.token, self._transport.monitor
        if not token.renewal or not self._renewing.acquire(blocking=False):
            return
        try:
            monitor.pause_until(self._renew_at)
            token.renew(refused, monitor, float("inf"))
            self.renewal_failure = ""
        except Unavailable as error:
            self.renewal_failure = error.reason
        finally:
            self._renew_at, self._pause = uptime() + self._pause, min(max(2 * self._pause, _FIRST_PAUSE), _MAX_PAUSE)
            self._renewing.release()


def reply_of(call: Call, response: Response) -> Reply | None:
    """Returns None for silence."""
    if not response.status:
        return None
    body, reply = response.body, Reply(response.now, response.lineage, checksum=response.sent_checksum)
    try:
        if call.kind in ("claim", "cancel"):
            reply.answers = [_answer_of(body)]
        elif response.outcome:
            reply.refusal = _answer_of(body)
        elif call.kind == "greet":
            reply.shards, reply.window = int(body.get("shards", 0)), int(body.get("windowMicros", 0))
            reply.writable, reply.stuck_shards = body.get("writable") is True, [int(shard) for shard in body.get("stuck", [])]
        elif call.kind == "read":
            reply.events, reply.more = [str(event.get("event", "")) for event in body.get("events", [])], bool(int(body.get("next", 0)))
        else:
            reply.answers = [_answer_of(answer) for answer in body["answers"]]
    except (ValueError, TypeError, LookupError, AttributeError):  # It is not a node's.
        return None
    return reply


def _answer_of(body: dict[str, Any]) -> Answer:
    body = body.get("original") or body  # An id that wrong clocks have expired may have its answer all the same.
    get = body.get
    return Answer(
        body["outcome"], get("cause", ""), get("reason", ""), int(get("position", 0)), get("stuck", False),
        get("checksum", ""), body, get("outOfScope", False), int(get("keptFrom", 0)), int(get("claimsLost", 0)),
        body["outcome"] == "APPLIED" and not get("with") or "failedPart" in body and "current" not in body,
    )


def _text_of(call: Call, item: Item, write: Content) -> str:
    if call.kind == "send":
        return write.json
    text = key_alone(write.key, trace=call.kind == "look", fate_suffices=True)
    return f'{{"doubted":{{"write":{write.json}}},{text[1:]}' if item.doubted else text


def _request_of(call: Call, writes: list[Content]) -> tuple[str, str]:
    record = _CLAIMS_PREFIX + call.stream
    match call.kind:
        case "greet":
            return "/v1/time?" + urlencode({"client": call.client}), ""
        case "read":
            return "/v1/history?" + urlencode({"key": record, "field": "claims", "cursor": "new", "from": call.position, "limit": _CLAIMS_PER_PAGE}), ""
        case "claim":
            claim = content(record, [move("last", call.source, call.target), append("claims", call.event)], [])
            return "/v1/write", with_id(call.client, call.seq, call.lineage, claim.json)
    items = ",".join(with_id(item.client, item.seq, item.lineage, _text_of(call, item, write), item.after) for item, write in zip(call.items, writes))
    if call.kind == "cancel":
        return "/v1/cancel", items
    return ("/v1/writes", f'{{"writes":[{items}]}}') if call.kind == "send" else ("/v1/outcomes", f'{{"ids":[{items}]}}')
