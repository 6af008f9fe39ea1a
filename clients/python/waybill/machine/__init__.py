"""The rules for sending queued writes, with no I/O. It reads no clock, and draws no random number of its own.

A driver tells it what has happened, asks for a step, commits the step's saves, and only then makes the step's calls.
It is a port of client/outbox/internal/machine, whose doc.go has the reasons, and is held to clients/conformance/transcripts.
"""

from .messages import Answer, Call, Item, Output, Reply, Save, Write
from .steps import PUT_WAIT, Machine

__all__ = ["PUT_WAIT", "Answer", "Call", "Item", "Machine", "Output", "Reply", "Save", "Write"]
