"""What each answer about an id means. These raise Unavailable while its outcome is unknown."""

import contextlib
from dataclasses import asdict, replace
from typing import Callable
from urllib.parse import urlencode

from .checks import MAX_CLIENT_BYTES, MAX_KEY_BYTES, MAX_SEQ, MIN_SEQ, fits
from .errors import Unavailable
from .outcomes import Expired, Invalid, NotApplied, Outcome, WriteID, outcome_of
from .response import Response
from .transport import Patience, Transport


def impossible(id: WriteID) -> Invalid | None:
    """No node takes such an id, so no copy can have applied."""
    if fits(id.client, MAX_CLIENT_BYTES) and fits(id.key, MAX_KEY_BYTES) and MIN_SEQ <= id.seq <= MAX_SEQ:
        return None
    return Invalid(id, "MALFORMED", "the id's client or key is empty or too long, or its seq is no time")


def send(transport: Transport, id: WriteID, write: dict, patience: Patience, shut_out: Callable[[], None] | None = None) -> Outcome:
    """shut_out closes the id by other means than its cancel, so that CANCELLED is someone else's decision."""
    outcome = _post(transport, "/v1/write", id, write, patience)
    if not isinstance(outcome, Invalid) or outcome.cause == "ID_REUSED":
        return outcome
    # INVALID speaks of one copy, and a node of another version may have taken an earlier one.
    if shut_out:
        shut_out()
    cancelled = cancel(transport, id, patience)
    if not isinstance(cancelled, NotApplied) or cancelled.cause == "CONDITION_FAILED":
        return cancelled
    # The way to the nodes is sound now. Only a second refusal shows that the write was at fault, and not the way.
    with contextlib.suppress(Unavailable):
        if isinstance(_post(transport, "/v1/write", id, write, patience), Invalid):
            return outcome
    if shut_out and cancelled.cause == "CANCELLED":
        return cancelled
    return NotApplied(id, "NEVER_ARRIVED", f"the write was refused on its way: {outcome.reason}")


def cancel(transport: Transport, id: WriteID, patience: Patience) -> Outcome:
    outcome = _post(transport, "/v1/cancel", id, {}, patience)
    if isinstance(outcome, Invalid):  # That is the way's fault, and says nothing of the write.
        raise Unavailable(outcome.cause, outcome.reason)
    return outcome


def look_up(transport: Transport, id: WriteID, patience: Patience) -> Response:
    response = transport.call("/v1/outcome?" + urlencode(asdict(id)), None, patience)
    if response.outcome == "INVALID":
        raise Unavailable(response.cause, response.reason)
    return response


def _post(transport: Transport, path: str, id: WriteID, write: dict, patience: Patience) -> Outcome:
    outcome = outcome_of(id, _ask(transport, path, id, write, patience).body)
    if not isinstance(outcome, Expired):
        return outcome
    found = look_up(transport, id, patience)
    if found.outcome == "UNKNOWN":
        raise Unavailable(found.cause, found.reason)
    return outcome_of(id, found.body)


def _ask(transport: Transport, path: str, id: WriteID, write: dict, patience: Patience) -> Response:
    """After an outage of all nodes, an old id may get RESTORING for minutes, though a look-up knows its outcome.

    One more copy follows the look-up: if it was the shard that did not serve, only a copy can be told ID_REUSED.
    """
    found, too_old = None, False

    def gives_up(last: Response) -> bool:
        nonlocal found, too_old
        if last.cause != "RESTORING":
            return patience.gives_up(last)
        if too_old := found is not None:
            return True
        if (looked := look_up(transport, id, patience)).outcome != "UNKNOWN":
            found = looked
        return found is None and patience.gives_up(last)

    try:
        return transport.call(path, write | asdict(id) | {"seq": str(id.seq)}, replace(patience, gives_up=gives_up))
    except Unavailable:
        if not too_old:
            raise
        return found
