"""What goes into the machine, and comes out. All times are in microseconds."""

from dataclasses import dataclass, field
from typing import Any, Literal, Sequence

MILLISECOND, SECOND = 1000, 1_000_000
Kind = Literal["greet", "send", "look", "cancel", "claim", "read"]


@dataclass(slots=True)
class Answer:
    outcome: str
    cause: str = ""
    reason: str = ""
    position: int = 0
    stuck: bool = False
    checksum: str = ""
    # The driver's. It comes back in the result.
    detail: Any = None
    out_of_scope: bool = False
    # A search could have found no id below the first, and the stream's claims from before the second may be lost.
    kept_from: int = 0
    claims_lost: int = 0
    # It is APPLIED and has no results of parts, or blames a part and does not tell what its field held.
    without_parts: bool = False

    def is_decision(self) -> bool:
        """Whether it is a write's result, whatever else is known."""
        return self.outcome != "EXPIRED" and self.cause not in ("NEVER_ARRIVED", "SUPERSEDED", "AFTER_FAILED")


@dataclass(slots=True, eq=False)
class Write:
    """What the machine knows of a queued write. The file keeps all of it."""

    number: int
    key: str
    # About how many bytes it takes in a request.
    size: int
    # Its identity. One that 1.0.0 queued may have none yet, and an id under another client.
    stream: str = ""
    client: str = ""
    # That of its latest id, or 0. A void id can never apply.
    seq: int = 0
    void: bool = False
    # That of its id. Without an id, the latest under which it is known not to have been sent.
    lineage: str = ""
    # The last id that the file knows this shard to have recorded for this stream, or 0. Older libraries kept a time here.
    floor: int = 0
    # The seq of its first id that became void under another lineage. A restore can bring that id's write back.
    former: int = 0
    # When it was queued, by the device's wall clock.
    since: int = 0
    # That of an older library which queued it, and may have sent it since.
    release: str = ""
    # An id that some shard had recorded before the write got its next id. It bounds the age of a write that has a lineage.
    heard: int = 0
    # The keys of its parts.
    part_keys: Sequence[str] = ()
    # That of the floor's id. A floor holds only in a history that has its record.
    floor_lineage: str = ""

    def has_id(self) -> bool:
        return self.seq != 0 and not self.void


@dataclass(slots=True, eq=False)
class Save(Write):
    # It settles the write, and the machine has forgotten that.
    result: Answer | None = None


@dataclass(slots=True)
class Item:
    """An id, for the key and the operations of a queued write."""

    number: int
    client: str
    seq: int
    lineage: str = ""
    after: int = 0
    # A look-up brings the write.
    doubted: bool = False


@dataclass(slots=True)
class Call:
    """One request. The driver sends it once, as the machine does all retries."""

    kind: Kind
    id: int = 0
    items: list[Item] = field(default_factory=list)
    stream: str = ""
    # A claim is a write to its stream's record under this id. It moves `last` from source to target, and appends event to `claims`.
    client: str = ""
    seq: int = 0
    lineage: str = ""
    source: str = ""
    target: str = ""
    event: str = ""
    # Where a read of `claims` starts.
    position: int = 0


@dataclass(slots=True)
class Reply:
    """What a node said to a call. Anything else is silence."""

    now: int = 0
    lineage: str = ""
    # Set if the call was refused whole.
    refusal: Answer | None = None
    # That of the request as it was sent.
    checksum: str = ""
    answers: list[Answer] = field(default_factory=list)
    # These answer a greeting.
    shards: int = 0
    window: int = 0
    writable: bool = False
    stuck_shards: list[int] = field(default_factory=list)
    # These answer a read.
    events: list[str] = field(default_factory=list)
    more: bool = False

    def garbles(self, answer: Answer) -> bool:
        """Whether the answer is about a request that was damaged on its way. A node refuses a token before it reads the request."""
        unread = not answer.checksum and answer.cause in ("UNAUTHENTICATED", "FORBIDDEN")
        return answer.outcome == "INVALID" and answer.checksum != self.checksum and not unread

    def refuses_token(self, answer: Answer | None) -> bool:
        return answer is not None and answer.cause in ("UNAUTHENTICATED", "FORBIDDEN") and not self.garbles(answer)


@dataclass(slots=True)
class Output:
    """The work of one step."""

    # They go into one commit, in the order of their numbers, and include the puts.
    saves: list[Save] = field(default_factory=list)
    calls: list[Call] = field(default_factory=list)
    # When the next step is due if nothing happens, or 0.
    wake_at: int = 0
    # Why writes wait, if that is more than being offline, and the first of those, or 0 for all.
    trouble: Answer | None = None
    troubled: int = 0
