"""Greetings, which tell the time, the shards and whether the token may write."""

from .floor import note_step_back
from .lanes import Flight
from .messages import MILLISECOND, SECOND, Call, Reply
from .state import FIRST_PATIENCE, State

# Patience doubles on a link that is too slow for it.
_MAX_PATIENCE = 80 * SECOND


def greet(m: State) -> None:
    wanted, m.wanted = m.wanted or bool(m.entries), False
    if wanted and m.in_touch() and m.in_last_moments():
        m.greeted = m.earliest() < m.token_ends
        m.due(m.now + 250 * MILLISECOND)
    if wanted and not m.in_touch() and not m.greeting and m.due(m.greet_at):
        m.greeting = m.launch(Flight(Call("greet", client=m.own.name)))


def greeting_answered(m: State, flight: Flight, reply: Reply | None) -> None:
    has_present_token = flight.call.id > m.token_call
    if not reply or reply.refusal or not (reply.now and reply.shards and reply.window and reply.lineage):
        m.missed += 1
        m.refusal = reply.refusal if reply and reply.refuses_token(reply.refusal) else None
        m.lose_touch()
        if has_present_token:
            m.greet_at = flight.sent_at + m.pause(m.missed, m.refusal)
        return
    # A late answer may have outlasted a sleep. Only the next one is allowed longer.
    took = m.now - flight.sent_at
    m.greeted, m.missed, m.refusal = has_present_token and took <= m.patience, 0, None
    if took > m.patience // 2:
        m.patience = min(2 * m.patience, _MAX_PATIENCE)
    elif took <= FIRST_PATIENCE // 2:
        m.patience = FIRST_PATIENCE
    m.window, m.lineage, m.writable, m.dead = reply.window, reply.lineage, reply.writable, set(reply.stuck_shards)
    if reply.shards != m.shards:
        m.regroup(reply.shards)
    heard(m, flight, reply)


def heard(m: State, flight: Flight, reply: Reply) -> None:
    """Takes the time from a reply that was no refusal."""
    if reply.lineage and reply.lineage != m.lineage:
        m.greeted = False
    elif reply.now:
        if flight.sent_at >= m.asked_at:
            m.cluster_time, m.asked_at, m.heard_at = reply.now, flight.sent_at, m.now
        note_step_back(m)
        m.raise_high(reply.now)
