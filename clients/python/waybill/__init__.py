"""A client for Waybill, where every retry is applied exactly once.

Client writes and reads. Outbox queues writes on disk, so that they outlast a kill or a day offline.
"""

from .changes import Change, ChangePage
from .client import Client
from .errors import Damaged, InDoubt, Locked, OutboxFull, Refused, Unavailable
from .ops import FollowUp, Op, Part, add, append, delete, expire, follow_up, move, part, set_state, trim
from .outbox import Outbox, Settled
from .outcomes import Applied, Expired, Invalid, NotApplied, Outcome, Unknown, WriteID
from .reads import Event, Page, Record, RecordPage

__all__ = [
    "Applied", "Change", "ChangePage", "Client", "Damaged", "Event", "Expired", "FollowUp", "InDoubt", "Invalid", "Locked", "NotApplied", "Op",
    "Outbox", "OutboxFull", "Outcome", "Page", "Part", "Record", "RecordPage", "Refused", "Settled", "Unavailable", "Unknown", "WriteID",
    "add", "append", "delete", "expire", "follow_up", "move", "part", "set_state", "trim",
]
