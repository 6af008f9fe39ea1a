"""The token, and its renewal. No message here may hold one."""

import base64
import json
import re
import threading
from typing import Callable

from .clock import uptime
from .errors import Unavailable
from .monitor import Monitor

_RENEWAL_TIMEOUT = 10.0


class Token:
    def __init__(self, value: str, renew: Callable[[], str] | None):
        self.value, self.renewal = _checked(value), renew

    def renew(self, refused: str, monitor: Monitor, deadline: float) -> None:
        """Returns once there may be a better token. A renewal that is late is no longer waited for, but still counts."""
        failures: list[str] = []

        def run() -> None:
            try:
                self.value, failure = _checked(self.renewal()), ""
            except Exception as error:
                failure = type(error).__name__  # Its text may quote a token.
            with monitor:
                failures.append(failure)
                monitor.notify_all()

        if self.value != refused:
            return
        threading.Thread(target=run, name="waybill token", daemon=True).start()
        with monitor:
            done = monitor.wait_until(lambda: failures, min(deadline, uptime() + _RENEWAL_TIMEOUT))
        if failure := failures[0] if done else "it took too long":
            raise Unavailable("UNAUTHENTICATED", f"the token could not be renewed: {failure}")


def times_of(token: str) -> tuple[int, int]:
    """When it was issued and when it ends, in microseconds, or 0 if it does not tell."""
    try:
        claims = json.loads(base64.urlsafe_b64decode(token.split(".")[1] + "=="))
        return int(claims["iat"]) * 10**6, int(claims["exp"]) * 10**6
    except (ValueError, LookupError, TypeError, OverflowError):
        return 0, 0


def _checked(token: str) -> str:
    """A token that was read from a file ends in a newline."""
    if not isinstance(token, str) or not re.fullmatch(r"[!-~]*", token := token.strip()):
        raise ValueError("a token is one word of ASCII")
    return token
