# settled-before-the-catalog

**State.** Fixed.

**Found by** a recorded run in which one disk after another was put back. One of two such runs ended so, with no wrong answer.

**How it showed.** A node was refilled after its disk had been put back. As soon as every shard was `settled`, the next one was put back. The catalog then stayed down. Writes went on.
A script showed it in 3 runs of 3, and passed with 10 s between the two.

**Cause.** `settled` spoke only of shards. A refilled node takes its seat in the catalog again about 2 s after it starts, and its shards can be whole before that. The catalog has then lost two seats of three.
The same held for a node that is given a dead one's seat.

**Fix.** A node reports that it is taking a seat, and no shard is `settled` meanwhile. `shard list` says so. At first that ended after a while if the catalog was down, which was [a mistake](settled-with-an-empty-seat-after-a-long-wait.md).
The script then passed in 3 runs of 3.

**Cost.** `settled`, and the deletion of data that was set aside, come about 2 s later. A member that can't start while the others work holds them up until it is mended. Nodes of 1.0.0 don't report this.

**Test.** `TestStatusAndTheListAgreeOnWhatIsSafe` in `internal/control/admin`, and `TestNewSeatIsWaitedForUntilItsMemberVotes` in `internal/control/catalog`.
