# backdated-ids-starve

**State.** Open.

**Found by** an independent test of access, after 1.0.0.

**How it showed.** One ordinary write token stays within its limits, and reads every answer. It keeps 1,100 small requests open on each
node: reads of a history, and one write in seven whose seq is ten minutes old. An owner admits the oldest seq first, and
a read borrows the rank of the oldest call that waits. So all of that token's requests go before every honest write,
which waits for as long as this goes on (20 s here).

**Cause**, by the lines of 1.0.0. internal/engine/admission/allowance.go:76. A call's rank is its `seq`, which the client chooses and which has no lower
bound, and there is no share by name at the owner. allowance.go:81 then gives every read the rank of the oldest waiting call, so a
few old ids lift a whole flood of cheap reads above all honest writes. Each read of a history is charged a whole page's
memory (model/call/charge.go), so few go in at a time, and the queue never drains.

**Fix.** None has been tried yet.

**Test.** `test/known/backdated-ids-starve`, which is expected to fail.
