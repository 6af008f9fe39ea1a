"""What ends a write, and what gives it another id."""

from typing import Iterator

from .floor import pass_floor
from .lanes import Entry, Floor, Lane, Search
from .lookback import was_found
from .messages import Answer
from .past import remember
from .state import State

_SENT_ELSEWHERE = Answer("EXPIRED", reason="another copy of the outbox's file may have sent this write, under an id that is no longer known")


def settle(m: State, lane: Lane) -> None:
    """Does all for a lane that needs no call."""
    lane.giving_up.clear()
    while lane.writes:
        first = lane.writes[0]
        if first.result:
            pass_floor(m, lane, 1)
            del lane.writes[0]
        elif first.has_id():
            if first.answer and first.answer.is_decision():
                _finish(m, first, first.answer)
            elif not first.answer or not _resolve(m, lane):
                return
        elif not first.record.known():
            return
        elif first.is_listed():
            _take_listed(m, lane)
        elif first.given_up:
            _finish(m, first, _SENT_ELSEWHERE)
        else:
            lane.giving_up = [first] if was_found(m, lane) else []
            return


def _finish(m: State, e: Entry, result: Answer) -> None:
    e.result = result
    m.forget(e)
    remember(m, e)
    m.changed[e.number] = e


def _resolve(m: State, lane: Lane) -> bool:
    """This is for a lane whose first id has failed. Once all its ids have answers, each is void or ends its write, in one commit."""
    ids = lane.ids()
    answers = []
    for e in ids:
        if not (a := e.answer) or not e.record.known() and (e.needs_record(a) or a.outcome == "APPLIED" or a.cause == "CONDITION_FAILED"):
            return False
        answers.append((e, a))
    fates = list(_fates_of(answers, m.lineage))
    lane.giving_up = [e for e, result, _ in fates if result and result.outcome == "EXPIRED" and not e.given_up]
    if lane.giving_up:  # Another copy of the file may have heard that these never arrived.
        return False
    floor = pass_floor(m, lane, len(ids))
    for e, result, search in fates:
        if result:
            _finish(m, e, result)
        else:
            _void(m, e, floor, search)
    lane.writes[: len(ids)] = [e for e in ids if not e.result]
    lane.search = Search()
    return True


def _fates_of(answers: list[tuple[Entry, Answer]], lineage: str) -> Iterator[tuple[Entry, Answer | None, bool]]:
    """Gives each write's result, or None if its id is void, and whether it must then be looked for above the floor."""
    # Whether a later write was decided, and whether one may have been.
    passed = doubted = False
    # Whether the file knows of a later record which passes nothing: a refusal, or an earlier write's new id.
    explained = any(e.listed_seq > e.seq or e.floor > e.seq for e, _ in answers)
    for e, answer in reversed(answers):
        result, search = None, False
        if answer.cause == "CANCELLED" or answer.outcome == "INVALID":
            result, explained = answer, True
        elif not answer.is_decision() and e.listed_seq > e.seq:
            pass
        elif answer.outcome == "EXPIRED":
            result, doubted = answer, True
        elif answer.is_decision() or passed:
            result, passed = answer, True
        elif e.never_arrived(answer):
            explained = explained or answer.cause == "AFTER_FAILED"
        elif e.lineage == lineage and not doubted:  # No claim has been lost, so it has had no other id.
            pass
        elif explained and not doubted:
            search = True
        else:
            result, doubted = _SENT_ELSEWHERE, True
        yield e, result, search


def _void(m: State, e: Entry, floor: Floor, search: bool) -> None:
    if not e.former and e.lineage not in ("", m.lineage):
        e.former = e.seq
    e.void, e.client, (e.floor, e.floor_lineage), e.lineage = True, "", floor, "" if search else e.lineage
    e.answer, e.invalid, e.expired, e.cancelled, e.resend = None, None, False, False, False
    m.changed[e.number] = e


def _take_listed(m: State, lane: Lane) -> None:
    """Gives the writes at the front the ids that the record has for them."""
    for e in lane.writes:
        if e.record is not lane.writes[0].record or e.has_id() or not e.is_listed():
            break
        take_id(m, e)
    lane.search = Search()


def take_id(m: State, e: Entry) -> None:
    e.seq, e.lineage, e.void = e.listed_seq, e.listed_lineage, False
    e.heard = e.seq  # A shard has recorded its claim, whose id is the first that it lists.
    m.raise_high(e.seq)
    m.changed[e.number] = e
