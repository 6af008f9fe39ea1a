// Package lock holds the rules and the formats that let one write change several records, all or nothing.
// Package owner carries them out, in the files whose names begin with "parts".
//
// Each item of a write's `with` is a part. The shard of the write's own key is its home. The protocol is a two-phase
// commit, whose coordinator is the home's owner and whose decision is the write's completion record.
//
//  1. When the id is judged fresh, the home's owner begins an attempt, which exists only in its memory. Copies of the
//     write join the attempt. The home sends one prepare for each part, even to its own shard.
//  2. The part's owner evaluates the operations, and logs a lock if they would apply. It votes once that entry
//     has committed, with the results and the entry's time.
//  3. With all votes in, or with one "no", the home judges the id again. If it records any other write of the
//     same client meanwhile, it begins a new attempt, because a "no" may be from before that write.
//  4. The home advances its time to the votes', and evaluates the write's own operations. One entry takes that effect,
//     the completion record with all results, and an end for each lock. An end is a commit, which carries the part's
//     operations, or a release.
//  5. Ends travel as follow-ups do, but in a second line for each pair of shards. In a single line, a follow-up
//     that waits for a lock would hold up the commit that frees the lock.
//  6. Nobody is told APPLIED until all the write's commits are acknowledged, and the answer's `now` covers their
//     times. So stale reads, lists and changes, which promise only acknowledged writes, need not know of locks.
//  7. A part's shard asks the home to end a lock that an older write or a later attempt waits for, or whose home has a new term.
//     The home gives up that one lock, queues a release, and asks for the lock again under a new name. It looks up no outcome: any
//     commit is ahead in the same line, and a release without its lock does nothing. Since only a younger write ever waits for an
//     older one, there is no deadlock, and since a retry keeps its age, no write starves. A lock has one question open at a time.
//  8. The shard also asks about each lock that a new owner finds, or that has lasted a second. That question spares an
//     attempt that is alive, unless the attempt is waiting behind an older write elsewhere.
//  9. Only an end removes a lock. An attempt lives until it is decided, a prepare is refused, or its home loses its term. A refusal
//     for room that its own other prepares may have taken does not count. It needs no client meanwhile. A prepare that must wait is renewed at each tick, and its shard answers the copy before.
//
// 10. An attempt whose shard leaves those unanswered gives up its locks in all others. Later attempts prepare there first and alone.
// 11. Prepares wait for a record by age. If that record has no place left, the youngest is told when to come back.
//
// Time thus ends no attempt and no lock. It says only when a shard counts as silent, and when a client is told LOCKED.
//
// While a record is locked, writes and follow-ups to it wait, and it is not erased. A strong read waits
// until the end is applied, because the write may already show in another record.
//
// From format 10 on, a follow-up waits behind a lock, and not in its line (Deferred). And a write with a follow-up
// waits while an earlier write to one of its records, from another home, has a follow-up for the same key on its way (Trail).
//
// Shard times rise from lock to decision to commit. So a backup's cut has the locks of every write that it has decided,
// and a restored cluster finishes or releases each one. A forced recovery can tear a write, but not silently:
// a commit without its lock is listed and not applied, and any other loss shows as a gap in the second line.
//
// journal/atomic-writes.md and journal/locks-by-evidence.md have the reasons, and the designs that lost.
package lock
