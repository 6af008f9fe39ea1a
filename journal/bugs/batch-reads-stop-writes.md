# batch-reads-stop-writes

**State.** Open. No answer is wrong.

**Found by** an independent test of tokens' limits.

**How it showed.** One narrow token kept eight `POST /v1/records` with `last` open at each node, for records of 128 histories. Other names' writes waited for 15 to 30 s.

**Cause.** By reading: a record's events are charged as one page, though they take up to 128 reads, and a request starts 256 such reads at once.

**Not tried yet.** Charge every request's work, memory and waiting to its name, by one rule for all ways in.

**Test.** `test/known/batch-reads-stop-writes` is expected to fail.
