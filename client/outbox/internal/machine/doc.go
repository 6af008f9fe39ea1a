// Package machine has the rules of an outbox, with no I/O. The outboxes of Java, Python and TypeScript
// have the same machine, and clients/conformance/transcripts holds all four to the same steps.
//
// A driver tells it what has happened, and then asks for a [Machine.Step]. It commits the step's saves, and
// only then makes the step's calls. The machine reads no clock and draws no random number of its own.
//
// # The rules
//
// Every copy of the file must come to the same id for a write, for only then can the cluster apply it once.
//
//  1. Each opening draws a stream, and a write keeps the identity NAME/STREAM that it was queued under.
//  2. A put is saved with its id if a node has just answered, and no earlier write of its shard lacks one (put.go).
//  3. Any other write gets its id by a claim: a conditional write to its stream's record, which lists the new ids.
//     Of two copies of a file only one can win. The other reads the record, and takes the winner's ids (claim.go).
//  4. An id is sent while it is within the window, and then only looked up. Each names the one before it in `after`,
//     and is strict: the owner refuses it if that one has failed. So no write passes another (send.go).
//  5. An id is void once the cluster says that no copy has left a trace, and that none now can. Its write then needs another.
//     Any other final answer is the result. If that is EXPIRED, a claim first forbids all copies of the file another id (settle.go).
//  6. A recovery or a restore may lose a claim, and older libraries made none. So a write that was queued under another
//     lineage, or none, is looked for before its claim. A sign of it ends it as EXPIRED, by a claim too (lookback.go).
//     So does its age, if a sign would be forgotten by now, and its claims' shard has since been recovered.
//     From format 9 on a shard keeps those signs for good, and the age matters only where its stream table can't speak.
//     A search starts above the write's floor: the last id that its shard has recorded for its stream, and never a time (floor.go).
//     If that id is of another lineage, it is looked up too. The owner lowers a floor whose record the shard has lost.
//     For a write of 1.1.0, the owner also looks for its event (older.go).
//  7. A restore may bring back what a recovery, or another restore, had dropped. So a write remembers the first id that became
//     void that way, and its search begins with that id (lookback.go).
//  8. A write with parts keeps its place in each shard that it changes. For that, no write gets an id while an earlier
//     one shares a shard with it, unless their own keys are in the same shard (parts.go).
//  9. Under each new lineage, and before it sends a write, the file says in its streams' records which writes have ended.
//     An older copy of the file then gives those no new id, so none that was undone passes a later write (past.go).
//     While a record is out of reach, a cancel in the later write's shard does that work (overdue.go).
//
// A write waits for a token with its name and role. But one that is out of its token's scope would wait for ever, so it is cancelled as any
// invalid one is. The cancel tells whether a copy has applied under a wider token.
//
// Nothing is saved before a claim or a cancel, so a crash needs no step of its own.
//
// A shard's unanswered ids share a stream and a lineage, and lie within half the grace. So they expire together, and are
// fenced together, and the first need not wait long for the last before all get new ones.
//
// An id that stays unanswered for longer than outcomes are kept may end as EXPIRED. So ids are given out sparingly: 16 after a
// silence, more only while batches are answered, and none to a shard that is in trouble.
package machine
