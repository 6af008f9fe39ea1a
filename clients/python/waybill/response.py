"""Tells a node's answer from that of a gateway on the way, which may be any JSON at all."""

import hashlib
from dataclasses import dataclass, field

from .checks import MAX_SEQ, MIN_SEQ

_STATUSES = {"APPLIED": [200], "NOT_APPLIED": [409], "UNKNOWN": [503], "EXPIRED": [410], "INVALID": [400, 401, 403, 413, 422]}


@dataclass(frozen=True)
class Response:
    status: int
    body: dict
    # The key's shard, if the node got as far as asking that.
    shard: int | None = None
    # Whether the node hangs up after this. A gateway hides that, so a node that refuses a connection also says so in a header.
    last: bool = False
    # The cluster's window in seconds, or 0 if the node did not say.
    window: int = 0
    # The request's body, or else its query.
    sent: bytes = field(default=b"", repr=False)

    @property
    def outcome(self) -> str:
        return str(self.body.get("outcome", ""))

    @property
    def cause(self) -> str:
        return str(self.body.get("cause", ""))

    @property
    def reason(self) -> str:
        return str(self.body.get("reason", ""))

    @property
    def lineage(self) -> str:
        return str(self.body.get("lineage", ""))

    @property
    def sent_checksum(self) -> str:
        return hashlib.sha256(self.sent).hexdigest()[:16]

    @property
    def garbled(self) -> bool:
        """It refuses a request that was damaged on its way. A node refuses a token before it reads the request."""
        unread = "checksum" not in self.body and self.cause in ("UNAUTHENTICATED", "FORBIDDEN")
        return self.outcome == "INVALID" and not unread and self.body.get("checksum") != self.sent_checksum

    @property
    def crowded(self) -> bool:
        """A node that hangs up as well has too many of this token's connections."""
        return self.cause == "OVERLOADED" and self.last

    @property
    def now(self) -> int:
        now = str(self.body.get("now"))
        return int(now) if now.isdecimal() and MIN_SEQ <= int(now) <= MAX_SEQ else 0

    def is_from_node(self, path: str) -> bool:
        if not isinstance(self.body, dict):
            return False
        if self.outcome:  # A node that is starting has no time, and then settles nothing.
            plain = self.status in _STATUSES.get(self.outcome, []) and (self.now > 0 or self.status in (401, 403, 503))
            is_about_an_id = not path.startswith(("/v1/time", "/v1/history", "/v1/record", "/v1/writes", "/v1/outcomes", "/v1/changes"))
            return plain and (is_about_an_id or self.outcome in ("INVALID", "UNKNOWN"))
        if path in ("/v1/writes", "/v1/outcomes"):
            return self.status == 200 and self.now > 0 and self._has_objects("answers")
        if path == "/v1/changes":
            return self.status == 200 and self.now > 0 and self._has_objects("changes") and bool(self.body.get("cursor"))
        if path == "/v1/records":
            return self.status == 200 and self._has_objects("records")
        if path.startswith("/v1/records?"):
            return self.status == 200 and self.now > 0 and ("records" not in self.body or self._has_objects("records"))
        if path.startswith("/v1/record"):
            has_fields = any(isinstance(self.body.get(kind), dict) for kind in ("counters", "states", "histories"))
            return self.status == 200 and has_fields or self.status == 404 and self.now > 0
        if path.startswith("/v1/history") and ("&max_stale=" in path or "&order=" in path):
            return self.status in (200, 404) and self.now > 0
        if path.startswith("/v1/history"):  # Every other page is asked for with a cursor, as it might otherwise be {}.
            return self.status == 200 and isinstance(self.body.get("cursor"), str) and self.body["cursor"] != ""
        return path.startswith("/v1/time") and self.status == 200 and self.now > 0

    def _has_objects(self, name: str) -> bool:
        return isinstance(items := self.body.get(name), list) and all(isinstance(item, dict) for item in items)
