"""Sends one request until some node answers it, by the rules of docs/clients/retries.md."""

import http.client
import json
import random
import ssl
import threading
from typing import Callable, Iterable
from urllib.parse import urlsplit

from .clock import ClusterClock, uptime
from .errors import Unavailable

_CONNECT_TIMEOUT = 3.0
# A node answers within this, also in a failover.
_ANSWER_TIMEOUT = 10.0
_FIRST_BACKOFF, _MAX_BACKOFF = 0.25, 1.0
_MAX_IDLE_CONNECTIONS = 4
_TRY_ELSEWHERE = ("NO_OWNER", "NOT_SERVING", "UNREACHABLE")


class Transport:
    def __init__(self, nodes: Iterable[str], tls: ssl.SSLContext | None, token: str, renew_token: Callable[[], str] | None):
        self._nodes = [urlsplit(node) for node in nodes]
        if not self._nodes or any(node.scheme not in ("http", "https") for node in self._nodes):
            raise ValueError("nodes must be URLs, such as https://10.0.0.1:7400")
        random.shuffle(self._nodes)
        self._tls, self._token, self._renew_token = tls, token, renew_token
        self._lock = threading.Lock()
        self._at = 0
        # Connections to the node at _at.
        self._idle: list[http.client.HTTPConnection] = []
        self.clock = ClusterClock()
        self.closed = threading.Event()

    def call(self, path: str, body: dict | None, deadline: float, wait: float = 0) -> tuple[int, dict]:
        """Returns a status and a body that no retry would change. The node may hold the request for wait seconds."""
        data = None if body is None else json.dumps(body).encode()
        backoff, moved, renewed = _FIRST_BACKOFF, False, False
        cause, reason = "TIMED_OUT", "no time was left, or the client is closed"
        while uptime() < deadline and not self.closed.is_set():
            at, sent = self._at, uptime()
            status, answer = self._attempt(at, path, data, min(_ANSWER_TIMEOUT + wait, deadline - sent))
            self.clock.hear(int(answer.get("now", 0)), sent)
            cause, reason = answer.get("cause", ""), answer.get("reason", "")

            if cause == "UNAUTHENTICATED" and self._renew_token and not renewed:
                self._renew()
                renewed = True
                continue
            if cause in ("UNAUTHENTICATED", "FORBIDDEN"):
                break  # That says nothing of earlier copies.
            if answer.get("outcome") != "UNKNOWN" or cause == "STILL_OPEN":
                return status, answer

            renewed = False
            if cause in _TRY_ELSEWHERE:
                self._leave(at)
                if not moved:
                    moved = True
                    continue
            # A request that a node kept for long has waited enough.
            self.closed.wait(min(sent + backoff * random.uniform(0.75, 1.25), deadline) - uptime())
            backoff = min(2 * backoff, _MAX_BACKOFF)
        raise Unavailable(cause, reason)

    def close(self) -> None:
        self.closed.set()
        self._leave(self._at)

    def _renew(self) -> None:
        try:
            self._token = self._renew_token()
        except Exception as error:
            raise Unavailable("UNAUTHENTICATED", f"the token could not be renewed: {error}") from error

    def _attempt(self, at: int, path: str, data: bytes | None, timeout: float) -> tuple[int, dict]:
        headers = {"Content-Type": "application/json"}
        if self._token:
            headers["Authorization"] = "Bearer " + self._token
        connection = self._take(at, min(timeout, _CONNECT_TIMEOUT))
        try:
            if connection.sock is None:
                connection.connect()
            connection.sock.settimeout(timeout)
            connection.request("GET" if data is None else "POST", path, data, headers)
            response = connection.getresponse()
            answer = json.load(response)
            if not isinstance(answer, dict) or (response.status != 200 and not answer.keys() & {"outcome", "reason"}):
                raise ValueError(f"status {response.status} did not come from a node")
        except (OSError, http.client.HTTPException, ValueError) as error:
            connection.close()
            return 0, {"outcome": "UNKNOWN", "cause": "UNREACHABLE", "reason": str(error)}
        self._keep(at, connection)
        return response.status, answer

    def _take(self, at: int, timeout: float) -> http.client.HTTPConnection:
        with self._lock:
            if at == self._at and self._idle:
                return self._idle.pop()
        node = self._nodes[at]
        if node.scheme == "https":
            return http.client.HTTPSConnection(node.netloc, timeout=timeout, context=self._tls)
        return http.client.HTTPConnection(node.netloc, timeout=timeout)

    def _keep(self, at: int, connection: http.client.HTTPConnection) -> None:
        with self._lock:
            if at == self._at and len(self._idle) < _MAX_IDLE_CONNECTIONS and not self.closed.is_set():
                self._idle.append(connection)
                return
        connection.close()

    def _leave(self, at: int) -> None:
        with self._lock:
            if at == self._at:  # Else another thread has left it already.
                self._at = (at + 1) % len(self._nodes)
                while self._idle:
                    self._idle.pop().close()
