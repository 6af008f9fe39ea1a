# The simulator: what it takes as the truth, and what made it find things

The simulator runs a whole cluster in one goroutine, under faults that a seed picks. It could judge a run from outside, as a client would, or from inside, by watching what replicas apply. We chose inside, where each check is a look-up
and fails at the moment of the wrong answer. A seed then costs 29 ms. The main lesson: random faults found only four bugs, and the other thirteen came after we planted bugs on purpose and asked why some got away.

The core was written as a deterministic state machine so that it could be simulated. The questions left were
how to judge a run, how to make runs cheap, and how to know that passing means anything.
[The page on it](../internal/verify/sim/README.md) says how it works, and [bugs.md](bugs.md) what it found.

## Judge from inside

An outside auditor sees requests and answers, and must search for an order that explains them. The simulator
can see the order: it watches what replicas put into their stores. So each check is a look-up, and fails at the
moment of the wrong answer, and some promises can be checked that no client can see. I did not build the
outside kind here, as `waybill drill` is one.

The risk is trusting the code under test. So the ledger works out results and majorities for itself, and
"synced on a majority" looks for the entry's bytes in what passed a sync in the file system. Asking each
node how far it had synced would have been simpler, and would have passed with no fsync at all.

## Exact replay

Raft draws its election timers from `crypto/rand`. Followers are never ticked inside Raft, so that has no
effect: digests matched from the first run, and no production code depended on the order of a map.

Pebble's fake disk does. `CrashClone` with a share of the unsynced data draws its random numbers while it walks
a map. So crashes here keep none or all of it, and a thin wrapper tears the last write instead. The log's own
tests cover lost blocks in the middle of a write.

## Cost

100,000 seeds took 6 min 12 s on 8 cores of a shared machine at `e76fa01`: 29 ms of CPU a seed, for 19 s of simulated time.

    time GOMAXPROCS=8 go test ./internal/verify/sim -run 'Seeds$' -v -timeout 0 -first 0 -seeds 100000

Most of a run is idle beats and heartbeats, and not writes, so runs are short and windows are seconds. The seed
leaves most kinds of fault out of most runs. A run with all of them spends its time with no owner, and tests little.

## What made it find things

The first version found four bugs in 6,000 seeds. With those mended it reached 94% of the core's statements, and
10,000 seeds showed no more. It was tempting to stop there. The other thirteen came from the following.

**Planted bugs that got away.** Of the first 30, two survived 3,000 seeds.

- *A disk in doubt is trusted.* That does harm only if one replica missed a write, a second is rolled back and
  the third is down, all at once. Independent faults hardly ever line up so. One fault now builds that case, with
  random timing. It caught the planted bug, and then the real code lost a write in 23 seeds of 6,000.
- *An old read of the store is trusted.* That needs a read that takes seconds. But slow work came only with slow
  syncs, which cost the owner its lease first. Reads can now be slow alone. The deletion under a read went from
  5 seeds in 60,000 to 5 in 8,000.

**Faults that never mend.** A run that ends in calm cannot show a majority that is stuck until the minority returns.
A last part that leaves a minority broken found the owner propped up by a stalled disk.

**Reading a story.** The replica that led a term twice was in plain sight in the story of another failure. My check
had asked only that no *other* replica led it.

**More seeds.** Nine bugs showed in fewer than one seed in 5,000, and three of them in one seed of 100,000.
The 300 seeds of an ordinary test run guard against
gross mistakes, and no more.

## Where the simulator was wrong

These checks and faults were changed after they failed. Each time the failure was outside what Waybill promises.

- **A second disk was lost too soon.** I counted a lost disk as replaced once one replica had applied the change.
  It now counts until an owner calls the shard settled, which is what an operator sees. That claim turned out to
  be too early itself, and was mended.
- **An id was called expired 1.4 s after its first send.** A cold start on slow wall clocks had set time back an
  hour, the client stamped with that, and then a node returned whose log had the later time. An id now counts as
  properly stamped only if it is not behind the latest time that any node has had. Before, I compared it with the
  running nodes and the applied entries only.
- **Members were compared with their disks.** A founder that starts late cannot know the disk of one that has left.
  They are now compared by id and role, and the ledger keeps each replica's true disk.
- **The client of the last part** stamped its writes with that latest time, which may be ahead of the cluster's. It
  now asks the nodes.
- **A client gave up on a write** that was far ahead of cluster time, and left the next one waiting for it. The
  rules for retries say to cancel that one, and it now does.

An independent review agreed that each old check was wrong, and found two of the new ones looser than they had to be.
An id that was not properly stamped could be called expired at any age: now some node must have had a time a
window after its `seq`. And disks were not compared at all: now only a founder that has left may have another.
It also had pages of history checked against a record's deadline, as reads of the record were.

## Regressions are scripts

I began by noting seeds. But any change to a timer or a message gives every seed a new story, and the core was being
tuned all along. So each bug has a script, and a planted bug that undoes the fix. That was worth it at once: my first
script for the cold start passed with the fix undone.

Scripts age too. Within minutes two no longer caught their bugs. One hung on a timing, so each script now runs under
24 timings, up from 8. The other's bug had been made harmless by a second guard. Only `-planted` shows this, so run it often.
