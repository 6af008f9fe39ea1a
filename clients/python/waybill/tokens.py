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
# A token's last moments are so many seconds, or a quarter of its life, and one more for the nodes' clocks.
_LAST_MOMENTS = 5.0


class Token:
    def __init__(self, value: str, renew: Callable[[], str] | None):
        self.value, self.renewal = _checked(value), renew

    def last_moments_left(self, now: int) -> float:
        """In seconds, and 0 if the cluster's time is not in them, or the token does not tell."""
        try:
            claims = json.loads(base64.urlsafe_b64decode(self.value.split(".")[1] + "=="))
            left = claims["exp"] - now / 1e6
            return left + 1 if -1 < left < min(_LAST_MOMENTS, (claims["exp"] - claims["iat"]) / 4) else 0
        except (ValueError, LookupError, TypeError):
            return 0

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


def _checked(token: str) -> str:
    """A token that was read from a file ends in a newline."""
    if not isinstance(token, str) or not re.fullmatch(r"[!-~]*", token := token.strip()):
        raise ValueError("a token is one word of ASCII")
    return token
