# backdated-ids-starve

**State.** Fixed.

**Found by** an independent test of access, after 1.0.0.

**How it showed.** One ordinary write token stays within its limits, and reads every answer. It keeps 1,100 small requests open on each
node: reads of a history, and one write in seven whose seq is ten minutes old. An owner admits the oldest seq first, and
a read borrows the rank of the oldest call that waits. So all of that token's requests go before every honest write,
which waits for as long as this goes on (20 s here).

**Cause**, by the lines of 1.0.0. internal/engine/admission/allowance.go:76. A call's rank is its `seq`, which the client chooses and which has no lower
bound, and there is no share by name at the owner. allowance.go:81 then gives every read the rank of the oldest waiting call, so a
few old ids lift a whole flood of cheap reads above all honest writes. Each read of a history is charged a whole page's
memory (model/call/charge.go), so few go in at a time, and the queue never drains.

**Fix.** A call bears a hash of its token's name, also when it is forwarded. At a shard each name has a line of its own, oldest `seq` first, and the oldest line goes next (`admission/line.go`).
Once a name has had a turn, it counts as no older than a second, and each unit of work costs it a millisecond of that. So neither old ids nor many calls put it far ahead, and names that ask for little keep the old order.
A quarter more may wait than before, for names that have under 16 calls waiting at the shard, so one that fills the queue through many nodes has no other's calls refused.

A lower bound on the rank alone was not enough. Thousands of slow reads would still go first for having come first, and copies of a write would no longer have one rank.

**Cost.** It needs format 4, and up to five bytes in each forwarded call. A call that must wait costs two small allocations and an entry in a map. In deep overload a busy name gets no more turns than a quiet one, whatever its `--clients`.
Before `upgrade finalize`, and in a cluster without tokens, all calls share one line as they did: there a client can choose its name too, and may do all that an admin can.

**Test.** `TestHostileSendersShutOutNobody` and `TestAFullQueueHasRoomForANewcomer` in `internal/engine/admission`; `TestCallsBearTheirTokensName` in `internal/transport/server`.
