# Testing Raft's fast path against the library

The [fast path](steady-replicas.md) is a few hundred lines of our own Raft, and an outside review removed three of its checks without any test noticing. We could write a story for
each check, run more seeds, or compare the fast path with etcd's library step by step. We built the comparison, and a test that takes out each condition in turn.
All 125 such removals now fail the package's tests, which take 4 s.

## Why the simulator missed them

The simulator judges promises to clients. A missing guard breaks one only at the end of a long chain: the rare message must arrive, be taken wrongly, and then
*matter*, through a crash or an election that loses the very entry. Its network also delays a message by seconds at most, and elections are rare, so
a message seldom outlives its term. The seven planted bugs in this code were chosen by its author, and one that no seed caught was dropped from the list.

The comparison needs only the first link. It fails at the step where the two differ, whether or not harm follows.

## How it works

`internal/engine/consensus` has one replica's Raft and nothing else, so a test can drive it without leases or clients.

- **The histories.** Groups of 1, 2, 3, 5 and 7 meet 400 random steps each: elections, transfers, a learner, losses, disks that sync late, and any message
  from any time in the past delivered again. Half run with tiny messages and windows. At the end all faults stop, and ticks alone must bring every member up to date.
- **The model.** When a replica enters the fast path, a plain `RawNode` on the library's own `MemoryStorage` is put in the same state. It shares no code with ours.
  It gets every message and proposal that the replica does, until that falls back. Term, vote, role, log, each follower's progress and each answer must be equal,
  and the replica must have applied exactly what the model has committed and its own disk holds.
- **The removals.** `-guards` parses the fast path's four files. It forces each `if` and `case` both ways, takes out each operand of `&&` and `||`, and drops each
  bound of a `min` or `max`. Each edit is built with the compiler's `-overlay`, and the package's ordinary tests must fail. There is no list to keep up.

      go test ./internal/engine/consensus -histories 4000
      go test ./internal/engine/consensus -run Guard -guards

We first planned a twin: the same replica, never let onto the fast path. That fails at the first fall back, where a leader adds an empty entry that its twin does not.
A model that lives for one spell on the fast path has no such trouble.

## The three checks

| Removed unnoticed | Now |
|---|---|
| A message must be of the replica's term | The first old message that is delivered again shows it. |
| An append must be an append, and name the last entry by index and term | Each of its three parts is missed. Two have a script, as the histories meet them too seldom: a loser's request for a vote looks like an append. |
| A sync from an earlier spell must be ignored | Gone. Whether an entry is synced is now read from its position in the shared log, which cannot be stale. |

## Guards that were needless

These went, and 5,000 fresh seeds of the simulator agree.

- *The sender is our leader.* Only a leader sends appends and heartbeats, and a term has one.
- *The disk is not in doubt.* A silenced replica takes no message, so it knows of no leader. Doubt otherwise governs only votes, which the library gives.
- *No move, snapshot or fetch is under way.* Each was implied by another guard, or cost at most one more fall back.
- *The leader is the owner.* This stood for three things, which are now checked by name: it has applied an entry of its own term, no transfer is under way, and it has a live majority.

## What we got wrong

The first run left 8 of the removals unnoticed, and after the histories gained tiny limits, another one came through that they had caught by luck. Random histories are poor at
states that need four things at once, such as figure 8 of the Raft paper. Those have scripts, run under the same model. Four of the eight only cost time when removed;
they are now held by assertions such as "nobody waits for a disk that has nothing to do".

The comparison found no wrong answer in the fast path. It did show a habit of the library: its answer to a message of an older term is an acknowledgement of index 0. A new leader
that gets it takes the follower to lack everything, and offers a snapshot, which the follower declines. That costs time only, and we left it.

The new order of messages also changed the simulator's dice, and a story of five replicas then split a vote. That was an old fault: it showed in 2 of 3,000 timings, before and after.
A replica granted a pre-vote, waited its 150 ms, and campaigned at the very moment that a third answered the first one's old request. Neither withdrew.
Now a pre-candidate whose own try is that old withdraws for any rival, and none of the 3,000 fails. That rule was too simple: where messages take longer than 150 ms,
both rivals withdrew. The sweep of load found it, and "old" now also means older than a round trip.
