# revoked-token-expires-queued-write

**State.** Fixed in format 9. In format 8, and for the libraries of 1.3.0, a remnant is left.

**Found by** an independent test of the clients, as part of [token-ends-mid-queue-loses-write](token-ends-mid-queue-loses-write.md).

**How it showed.** A token is revoked, or its key retired, while an outbox is emptying its queue, and the next comes more than `--keep-outcomes` later. A write that had just got its id ends as `EXPIRED`, which is honest, and never applies.
A busy Go outbox had up to 16 writes in flight (it may now have 1,000), and 6 to 12 ended so at each of eight revocations. None did when the next token came in time.

**Cause.** A revocation can't be foreseen, so it may fall between a write's id and its first copy.

**Tried.** The Go outbox dropped an id that it had just made, if the token was refused after at most one copy had left. That passed the test below, and doubled writes in two ways:

- The copy applied, its answer was lost, and then the token was revoked. The total was 8,000 for 4,000. The device sees the same as in the test: a copy leaves, gets no answer, and the token is refused.
  Once the outcome has left the store and the log, only an event of the write can tell the two apart. Without one, whatever a library does, it loses the write in one case or doubles it in the other.
- With a new token a second later, 24 writes were doubled in four revocations. By reading, the client sends a write that was given up again before the next to its shard.

The second could be mended, and an id dropped only if each copy had a refusal of its own. That would help on Go's stream alone, as over HTTP a gateway may have sent the copy to another node first.
It would not pass the test, and would end the rule that only `NEVER_ARRIVED` allows a new id.

**What was weighed.** The cluster could let a revoked token look up its own ids. But a revocation promises that every request is refused. A stolen token could then read the results of its name's writes,
the replacement's too, and load the owners. Nor would it help after a key is retired. Or the cluster could keep a revoked name's outcomes until it writes again, which has no bound.

**Two histories.** We had thought that a write which appends could be settled by reading its history. But a missing event shows only that the write did not apply, and not that it may have another id.

1. No copy passed the revocation. The write should be sent.
2. A copy arrived and failed its condition, or a person cancelled the id and was told `CANCELLED`. The device never heard. The write must never apply.

Neither leaves an event, so once the outcome is gone they look the same. An event that is there shows a write that was not lost, but not its results. The result has the id to look for.

**What the proof assumes** is that the cluster forgets. No rule of the outbox alone can help: its id is in the file, so a copy of that may have sent it, whatever became of this one's requests.

**Fix.** Once the ids from around a revocation have expired, each shard makes a *roll* of that name: its clients' highest recorded seqs, from three windows before the revocation to a grace after it. That is a private record, and is kept for good.
A forgotten id inside that span and above its client's entry gets `NEVER_ARRIVED`, so no library changes. The list of revocations only says when to make a roll. What a roll states comes from the shard's own log, so a wrong or late list can't double a write.
A roll has no keys and no results, which `erase-within` would cover. It is not used if a recovery or a restore may have lost the id or its stream's claims.

**Cost.** An entry and about 50 bytes in every shard for each revocation, for ever, and some 35 more for each of the name's clients that wrote there. A shard does eight names a second. A name keeps its last 8 rolls, of 32 clients each.

**A revocation that is dated back, and a retired key.** The first did not say when it was made, and the second names nobody. So the list has one more kind of entry: when a name was *cut off* (`revocation/cutoff.go`). It ends no token, and only has a roll made.
`token revoke` adds it. For keys, a node remembers which names have shown it a good token for writing, and under which key (`token/writers.go`). It adds the entry when it first refuses one of those for a retired key, and [for its recent writers](retired-key-expires-an-absent-write.md) when it drops the key.
So an unhurried change of keys costs nothing, and whoever has stolen the old key can't add names afterwards. A roll of all names at each change of keys would be a share of all outcomes.
A key that is retired under a whole fleet costs as much as revoking each of its names. The list takes 100,000 such entries in 366 days.

**What rolls leave.** Each of these ends as `EXPIRED`, which is true.

- A write that was decided, and whose answer was lost. It is not lost itself.
- A key that is retired while a node is stopped. That node has forgotten its writers.
- A moment that [later ones replace](second-revocation-undoes-a-roll.md) while its roll is long overdue, if the owner's node has missed or forgotten it.
- A cluster whose `--keep-outcomes` is not a few graces longer than its window has forgotten those ids before they have all expired. To keep them for longer would break `erase-within`.

**Built, and left out: a node saves its writers.** With [this patch](../runs/stopped-node-saves-its-writers.patch) a node writes them to a file as it stops, and cuts them off if it starts without their key.
The script then passed. With a kill in place of the stop, the write still expired, and by reading it does after a stop of over a window. So the file would have to be written all along, with a line for each busy name.
That is a new file in each node's directory, which was not added.

**Fix in format 9.** [The stream table](../stream-table.md) says that an id never arrived, whatever kept the device away. So it needs no word of a revocation or a key, and ends the second and third cases above.
The first and the last stay. An id also ends as `EXPIRED` if its shard is recovered or restored during that long absence, as the write may have been lost there.

**Test.** The `TestAQueuedWriteOutlasts…` in `test`, `TestARevokedNamesLastIDsCanBeSettledForGood` in `internal/engine/owner`, `TestARetiredKeyCutsOffEachOfItsWritersOnce` in `internal/auth/token`, and `TestACutOffEndsNoTokenAndTakesNoNamesPlace` in `internal/control/revocation`.
Format 9 has `TestAQueuedWriteOutlastsAKeyThatIsRetiredUnderAStoppedNode` in `test`, and `TestAStreamsLastIDsCanBeSettledForGood` in `internal/engine/owner`.
`test/known/revoked-token-expires-queued-write` shows the bug in format 8, and stays for as long as that is the default.
