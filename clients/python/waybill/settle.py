"""What each answer about an id means. These raise Unavailable while its outcome is unknown."""

from dataclasses import replace
from urllib.parse import urlencode

from .checks import MAX_CLIENT_BYTES, MAX_KEY_BYTES, MAX_SEQ, MIN_SEQ, fits
from .errors import Unavailable
from .keys import seal_of
from .ops import Content, key_alone, with_id
from .outcomes import Expired, Invalid, NotApplied, Outcome, WriteID, outcome_of
from .response import Response
from .transport import Patience, Transport


def impossible(id: WriteID) -> Invalid | None:
    """Refuses an id that no node takes, or that was made for another key."""
    if not (fits(id.client, MAX_CLIENT_BYTES) and fits(id.key, MAX_KEY_BYTES) and MIN_SEQ <= id.seq <= MAX_SEQ):
        return Invalid(id, "MALFORMED", "the id's client or key is empty or too long, or its seq is no time")
    if id.seal and id.seal != seal_of(id.key):
        return Invalid(id, "ID_REUSED", "the id was made for another key")
    return None


def send(transport: Transport, id: WriteID, write: Content, patience: Patience) -> Outcome:
    outcome = _post(transport, "/v1/write", id, write.json, patience, write)
    if not isinstance(outcome, Invalid) or outcome.cause == "ID_REUSED":
        return outcome
    # INVALID speaks of one copy, and a node of another version may have taken an earlier one.
    cancelled = cancel(transport, id, patience, write, fate_suffices=True)
    return outcome if isinstance(cancelled, NotApplied) and cancelled.cause != "CONDITION_FAILED" else cancelled


def cancel(transport: Transport, id: WriteID, patience: Patience, write: Content | None = None, fate_suffices: bool = False) -> Outcome:
    outcome = _post(transport, "/v1/cancel", id, key_alone(id.key, fate_suffices=fate_suffices), patience, write)
    if isinstance(outcome, Invalid):  # That says nothing of the write.
        raise Unavailable(outcome.cause, outcome.reason)
    return outcome


def look_up(transport: Transport, id: WriteID, patience: Patience) -> Response:
    query = {"client": id.client, "seq": id.seq, "key": id.key} | ({"lineage": id.lineage} if id.lineage else {})
    response = transport.call("/v1/outcome?" + urlencode(query), "", patience)
    if response.outcome == "INVALID":
        raise Unavailable(response.cause, response.reason)
    return response


def _post(transport: Transport, path: str, id: WriteID, body: str, patience: Patience, write: Content | None) -> Outcome:
    answer = _ask(transport, path, id, body, patience).body
    if not isinstance(outcome := outcome_of(id, answer, write), Expired) or "original" in answer:
        return outcome
    found = look_up(transport, id, patience)
    if found.outcome == "UNKNOWN":
        raise Unavailable(found.cause, found.reason)
    return outcome_of(id, found.body, write)


def _ask(transport: Transport, path: str, id: WriteID, write: str, patience: Patience) -> Response:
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
        return transport.call(path, with_id(id.client, id.seq, id.lineage, write), replace(patience, gives_up=gives_up))
    except Unavailable:
        if not too_old:
            raise
        return found
