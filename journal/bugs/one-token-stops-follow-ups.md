# one-token-stops-follow-ups

**State.** Fixed, but for a remnant: a cluster without tokens.

**Found by** an independent test of access, after 1.0.0.

**How it showed.** One ordinary write token stops other clients' follow-ups, and then their writes, with about 300 requests to records of its own.
It sends follow-ups that cannot apply (an expire without a record) until the target shard's list of refused ones is full, and then
large ones, until the source's queue for that target is full. Another client's follow-up of an acknowledged write then never applies,
and its next write gets UNKNOWN, QUEUE_FULL at every retry. That lasts after the token is revoked, until an operator clears the list.

**Cause**, by the lines of 1.0.0. the list and the queue are shared by all clients with no share for each: owner/followup_target.go:168-172 (`refuse` stops the whole line when the list is full),
followup/queue.go:130-136 (`HasRoom` is by target only), owner/followup_source.go:32-40.

**Fix.** A follow-up that cannot apply no longer waits for room. Beyond the ring of 1,024 the list goes on in places of its own, until it is empty again (`followup/format.go`). None is dropped, and it is cleared in steps.
A share of the list for each name would not have done: a line between two shards is in order, so whatever waits in it holds up all names.

A name could still keep a source's queue full, by writing faster than it drains. So there is a reserve of an eighth more, of which one name may have a 128th of what is left (`followup/queue.go`). The name is the client's up to its slash, which a token vouches for.

**Cost.** The longer list needs format 4: until `upgrade finalize` a full one holds its sources up as before. Only the disk bounds it, as it does histories. A queue may have 18 MiB.

**The remnant.** Some hundreds of hostile names could use up the reserve, and one could keep out others' large follow-ups. We had argued that an owner must refuse an honest name at some point, or have no bound.
But the bound need not be one number. Only the operator makes names, so a bound for each name is one too.

**Its fix.** A write under a token that finds no room goes into its name's own place, which takes one write at a time. What is there counts against no shared room: otherwise 32 names with the largest writes would close the queue for all targets.
A new owner works out again which follow-ups had no room.

**Its cost.** While a queue is full, each name that writes may add one write's follow-ups on disk, and about 100 bytes of memory for each. A name whose place is taken waits until that has been delivered.

**What is left.** Without tokens there are no such places, and some hundreds of names can still use up the reserve. Names are then free: a place for each would leave the queue no bound, and a hostile client could use its victim's.

No fix is possible there while the queue has a bound. Say that it holds at most *n* follow-ups for a target that is away, and that *n* + 1 writes arrive under *n* + 1 new names, from one gateway's address.
In one history each is an honest client's first. In the other a hostile client made up all but the last, or all but any other one. The owner sees the same bytes, and must refuse one of them, so there is a history in which that is the honest write.
A share for each address would not help those behind that gateway. And a client that may use any name can also erase any record, so such a cluster promises nothing against it. The refusal is an `UNKNOWN`, and nothing is lost.

**Test.** `TestRefusedFollowUpsHoldUpNoOthers`, `TestNamesThatFillTheQueueLeaveRoomForOthers` and `TestNoNumberOfTokensTakesAnotherNamesPlace` in `internal/engine/owner`. The simulator's seeds with follow-ups shrink the ring to 1 or 3, and so go beyond it.
`TestHundredsOfTokensKeepNoFollowUpOut` in `test` has the load that showed the remnant, with a token for each name. `test/known/one-token-stops-follow-ups` has it without tokens, and is expected to fail.
