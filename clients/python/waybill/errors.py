"""A write's outcome is a value. These are for all else."""


class _WithCause(Exception):
    def __init__(self, cause: str, reason: str):
        super().__init__(reason)
        self.cause = cause
        self.reason = reason


class Unavailable(_WithCause):
    """No node answered in time, or none took the token."""

    # Set if nodes answer, and it is the key's shard that can't.
    shard: int | None = None


class Refused(_WithCause):
    """The cluster would not take a read. Sending it again will not help.

    With the cause TRIMMED, position is the first that is kept. With REWOUND or REPLACED, the last that is known.
    """

    def __init__(self, cause: str, reason: str, position: int):
        super().__init__(cause, reason)
        self.position = position


class OutboxFull(Exception):
    """The outbox did not take the write. Forget some results first, or make room on its disk."""


class InDoubt(Exception):
    """A put failed on the disk or was interrupted, and may have been queued all the same. Don't put it again until last has said that it was not."""


class Locked(Exception):
    """Another process has the outbox's file, or this one has it open already."""


class Damaged(Exception):
    """The outbox's file can't be trusted, so nothing more is sent from it."""
