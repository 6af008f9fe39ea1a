"""A socket during one exchange, which tells its user when the exchange is late."""

import io
import socket
from typing import Any, Callable

from .clock import uptime


class Channel(io.RawIOBase):
    """http.client cannot go on reading a socket that has timed out once, so it reads this instead."""

    def __init__(self, sock: socket.socket, allow: Callable[[float], float], gives_up: Callable[[], bool]) -> None:
        self._sock, self._allow = sock, allow
        # It is asked at most once, when nothing has moved for late_after seconds.
        self._gives_up: Callable[[], bool] | None = gives_up
        # The exchange fails when nothing has moved for patience seconds.
        self.late_after = self.patience = 0.0

    def send(self, data: memoryview) -> int:
        return self._move(self._sock.send, data)

    def readinto(self, buffer: Any) -> int:
        return self._move(self._sock.recv_into, buffer)

    def readable(self) -> bool:
        return True

    def makefile(self, _mode: str) -> io.BufferedReader:
        return io.BufferedReader(self)

    def _move(self, call: Callable[[Any], int], data: Any) -> int:
        ends = uptime() + self.patience
        if gives_up := self._gives_up:
            self._sock.settimeout(self._allow(self.late_after))
            try:
                return call(data)
            except TimeoutError:
                self._gives_up = None
                if gives_up():
                    raise
        self._sock.settimeout(self._allow(ends - uptime()))
        return call(data)
