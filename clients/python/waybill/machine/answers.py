"""What the answers to sends, look-ups and cancels mean."""

from .lanes import Entry, Flight, Lane, Record
from .late import is_late
from .lookback import search_answered
from .messages import SECOND, Answer, Reply
from .older import refuses_doubt
from .past import MAX_MISSES, note_fence
from .state import MAX_REQUEST, State

# The limit grows while batches are answered within the one time, and halves if they take the other.
_QUICK_BATCH, _SLOW_BATCH = 2 * SECOND, 4 * SECOND
# It bounds the tries for the values of a write's parts, as a gateway may lose every answer to that write.
_MAX_RESENDS = 3

_SILENT = Answer("UNKNOWN", "UNREACHABLE", "the cluster is in reach, but this write gets no answer: a gateway may refuse it")
_OVERSIZE = Answer("INVALID", "TOO_LARGE", "the write is larger than any request that a node takes")


def answers_of(flight: Flight, reply: Reply | None) -> list[Answer | None]:
    """Returns one for each item, or one for a call that has none. None counts as silence."""
    count = max(len(flight.call.items), 1)
    if reply and (refusal := reply.refusal):
        # A batch that is malformed as a whole does not say which write is.
        blames_all = refusal.outcome == "INVALID" and count > 1 and not reply.refuses_token(refusal)
        return [None if blames_all or reply.garbles(refusal) else refusal] * count
    if reply and len(reply.answers) == count:
        return [None if answer.outcome == "INVALID" and reply.garbles(answer) else answer for answer in reply.answers]
    return [None] * count


def items_answered(m: State, flight: Flight, answers: list[Answer | None]) -> None:
    """Lets each lane go by the first of its items that the call has left where it was."""
    if flight.ended:
        _cancel_answered(m, flight, flight.ended, answers[0])
        return
    answered, failed = 0, False
    for i, (e, lane, answer) in enumerate(zip(flight.entries, flight.lanes, answers)):
        if first := i == 0 or lane is not flight.lanes[i - 1]:
            failed, lane.late = False, is_late(m, lane, flight.sent_at)
        if answer and _take(m, flight, i, answer):
            answered += e.weight
            if first:
                lane.recover()
                m.dead.discard(lane.shard)
            failed = failed or not e.answer  # Those behind a write that left no record have only waited for it.
        elif not failed:
            failed = True
            _fail(m, flight, lane, answer)
    if (took := m.now - flight.sent_at) <= _QUICK_BATCH:
        m.limit = max(m.limit, min(m.limit + answered, 2 * m.used, m.max_in_flight))
    elif took > _SLOW_BATCH and not flight.apart:
        m.limit = max(m.limit // 2, m.first_limit)


def _cancel_answered(m: State, flight: Flight, ended: Record, answer: Answer | None) -> None:
    """If the id was superseded, a later one of the stream does the same work. A gateway may drop all cancels, so enough silences end it too."""
    lane = flight.lanes[0]
    if final := answer is not None and answer.outcome != "UNKNOWN" and answer.cause != "UNAUTHENTICATED":
        lane.recover()
    else:
        _fail(m, flight, lane, answer)
    if final or lane.silences >= MAX_MISSES:
        ended.cancelled_in[lane.shard] = flight.call.items[0].lineage


def _take(m: State, flight: Flight, i: int, answer: Answer) -> bool:
    """Returns whether an item's answer has brought its write a step on."""
    e, kind, outcome, cause = flight.entries[i], flight.call.kind, answer.outcome, answer.cause
    if refuses_doubt(flight.call.items[i], answer):
        e.undoubted = True
        return True
    if cause in ("UNAUTHENTICATED", "FORBIDDEN") and not (answer.out_of_scope and kind == "send"):
        return False
    if not e.has_id():
        return search_answered(m, flight.lanes[i], answer)
    if e.size > MAX_REQUEST:
        e.invalid = _OVERSIZE
    if outcome == "EXPIRED" and kind != "look":
        e.expired = True
    elif outcome == "INVALID" and kind == "send" and cause != "ID_REUSED":
        e.invalid = answer  # That speaks of one copy. A node of another version may have taken an earlier one.
    elif e.invalid and (cause == "CANCELLED" or cause == "NEVER_ARRIVED" and not e.invalid.out_of_scope or outcome == "INVALID"):
        e.answer, e.cancelled = e.invalid, cause == "CANCELLED"
    elif cause == "CANCELLED" and kind == "look" and not e.cancelled and not flight.lanes[i].silences:
        e.cancelled = e.resend = True
    elif answer.without_parts and kind == "look" and _may_tell_parts(m, e):
        e.resends, e.resend = e.resends + 1, True
    elif cause == "NEVER_ARRIVED" and _just_expired(m, e):
        e.expired = True
        return False
    elif outcome in ("APPLIED", "NOT_APPLIED", "EXPIRED", "INVALID"):
        e.answer, e.answered_under = answer, m.lineage
        e.record.stale = e.record.stale or e.needs_record(answer)
    else:
        return False
    return True


def _may_tell_parts(m: State, e: Entry) -> bool:
    """Whether another copy may get the values of e's parts, which a token with prefixes hides from a look-up."""
    return bool(e.part_keys) and e.resends < _MAX_RESENDS and not e.invalid and not e.expired and e.seq + m.window >= m.latest()


def _just_expired(m: State, e: Entry) -> bool:
    """Whether an id that was given together with e's may still apply. This file may be a copy that lacks it."""
    return m.latest() - e.seq > m.window and m.earliest() - e.seq < m.window + m.grace() * 8 // 5


def _fail(m: State, flight: Flight, lane: Lane, answer: Answer | None) -> None:
    """Has the lane try again later."""
    note_fence(m, answer)
    looked = flight.call.kind == "look"
    if not answer:
        lane.silences += 1
    elif looked and answer.cause == "STILL_OPEN" and lane.looks_next():
        lane.silences += 1
        lane.stuck, lane.trouble = True, _SILENT
    else:
        lane.failures += 1
        if answer.stuck or answer.cause in ("RESTORING", "QUEUE_FULL", "LOCKED", "CLOCK_AHEAD", "FORBIDDEN"):
            lane.stuck, lane.trouble = True, answer
        elif looked and answer.cause in ("STILL_OPEN", "NEVER_ARRIVED"):
            lane.stuck = True  # It waits for the window to close.
    lane.retry_at = flight.sent_at + m.pause(lane.failures + max(lane.silences - 1, 0), lane.trouble)
