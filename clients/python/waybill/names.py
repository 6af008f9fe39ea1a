"""A host's name is a hint, and its latest answer counts. A resolver may hang or fail, and heeds no time-out."""

import ipaddress
import socket
import threading

from .clock import uptime
from .monitor import Monitor

# With an earlier answer at hand, a new one is waited for so many seconds.
_SHORT_WAIT = 0.05


class Name:
    def __init__(self, host: str, port: int) -> None:
        self.host, self._port = host, port
        try:
            self._is_an_address = bool(ipaddress.ip_address(host))
        except ValueError:
            self._is_an_address = False
        self._monitor = Monitor()
        self._addresses: list[str] = []
        self._failure = "its look-up took too long"
        # The look-up under way, which outlives the call that began it.
        self._looking: threading.Thread | None = None

    def connect(self, timeout: float) -> socket.socket:
        """Tries each of its addresses, with a share of the time."""
        if self._is_an_address:
            return socket.create_connection((self.host, self._port), timeout)
        deadline = uptime() + timeout
        with self._monitor:
            if not self._looking or not self._looking.is_alive():
                self._looking = threading.Thread(target=self._look_up, name="waybill name", daemon=True)
                try:
                    self._looking.start()
                except RuntimeError as error:  # Python is ending, or the system has no thread to spare.
                    self._looking, self._failure = None, str(error)
            self._monitor.wait_until(lambda: not self._looking, min(deadline, uptime() + _SHORT_WAIT) if self._addresses else deadline)
            addresses, failure = self._addresses, OSError(f"{self.host} has no address: {self._failure}")
        for tried, address in enumerate(addresses):
            try:
                return socket.create_connection((address, self._port), max(deadline - uptime(), 0.001) / (len(addresses) - tried))
            except OSError as error:
                failure = error
        raise failure

    def _look_up(self) -> None:
        try:
            found = socket.getaddrinfo(self.host, self._port, type=socket.SOCK_STREAM)
            self._addresses = [socket.getnameinfo(address, socket.NI_NUMERICHOST)[0] for *_, address in found]
        except (OSError, UnicodeError) as error:
            self._failure = str(error)
        with self._monitor:
            self._looking = None
            self._monitor.notify_all()
