# stale-copy-replaces-a-moved-go-outbox

**State.** Fixed.

**Found by** an independent test of the clients.

**How it showed.** A broken device's `Path`, with three queued writes, was moved to a spare whose own outbox was closed and empty. `Open` gave no error, and replaced it by the spare's old `Path.copy`. None applied.

**Cause.** The file with the higher number of records won, and nothing checked that the two are one log. The format has no id of a log.

**Fix.** No crash leaves `Path` behind its copy. So a whole `Path` now gives way only to a copy that has its last record, and `Open` otherwise fails and changes nothing. In a tie `Path` wins.
A `Path` that is ahead still replaces the copy, as a file that is moved onto another does in the other libraries.

**Cost.** An old backup of `Path` alone, put beside a copy that has been compacted since, is refused too, until one of them is moved aside. The copy used to win.
So is a backup of a running outbox, if a compaction fell between the copying of its two files: 3 of 80 of a busy one, 0.2 s apart, in an independent test. Each opened once `Path` was moved aside.
The files can't tell that from two outboxes, and a refusal loses nothing. An id of the log, in a new format, could tell them apart.

**Test.** `TestAFileThatWasMovedBesideAnotherLogsCopyIsNotOverwritten` in `client/outbox/internal/mirror`.
