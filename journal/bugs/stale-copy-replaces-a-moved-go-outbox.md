# stale-copy-replaces-a-moved-go-outbox

**State.** Fixed.

**Found by** an independent test of the clients.

**How it showed.** A broken device's `Path`, with three queued writes, was moved to a spare whose own outbox was closed and empty. `Open` gave no error, and replaced it by the spare's old `Path.copy`. None applied.

**Cause.** The file with the higher number of records won, and nothing checked that the two are one log. The format has no id of a log.

**Fix.** No crash leaves `Path` behind its copy. So a whole `Path` now gives way only to a copy that has its last record, and `Open` otherwise fails and changes nothing. In a tie `Path` wins.
A `Path` that is ahead still replaces the copy, as a file that is moved onto another does in the other libraries.

**Cost.** An old backup of `Path` alone, put beside a copy that has been compacted since, is refused too, until one of them is moved aside. The copy used to win.

**Test.** `TestAFileThatWasMovedBesideAnotherLogsCopyIsNotOverwritten` in `client/outbox/internal/mirror`.
