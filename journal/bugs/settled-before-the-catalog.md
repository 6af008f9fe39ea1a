# settled-before-the-catalog

**State.** Open.

**Found by** a recorded run in which one disk after another was put back. One of two such runs ended so, with no wrong answer.

**How it showed.** A node was refilled after its disk had been put back. As soon as every shard was `settled`, the next one was put back. The catalog then stayed down. Writes went on.
The script showed it in 3 runs of 3, and passed with 10 s between the two. Two emptied disks did not show it.

**Cause.** Probably that `settled` speaks only of shards. The first node takes its seat in the catalog again about 2 s after it starts empty, and its shards can be whole before that. The catalog has then lost two seats of three.

**Fix.** None has been tried yet. Between two disks, wait until `waybill status` says healthy. A catalog that has lost its majority needs `waybill catalog rebuild`.

**Test.** `test/known/settled-before-the-catalog`, which is expected to fail.
