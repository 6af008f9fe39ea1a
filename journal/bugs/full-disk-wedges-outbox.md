# full-disk-wedges-outbox

**State.** Open.

**Found by** an independent test of the Go library, after 1.0.0.

**How it showed.** An outbox whose two files take over about half of the room on their disk can never empty. Sending a write appends it
twice more, forgetting appends too, and the log shrinks only by a copy beside itself. Here a device with a disk of
8 MiB queues writes offline until that is 70% full, with no error, and then goes online and forgets every result at once.
The outbox fills the rest of the disk, and stops for good, with nothing else on the disk that could be deleted.

**Cause**, by the lines of 1.0.0. every step appends the whole entry again (client/outbox/steps.go:22-28), and so does Forget (30-36); the log is rewritten only once it is twice what it stands for plus 256 KiB (file.go:124), and then needs room for a third copy (internal/mirror/file.go:93). So a backlog needs about 1.9 times its files' size in order to drain. Put reserves nothing, and ENOSPC does not lead to a rewrite.

**Fix.** None has been tried yet.

**Test.** `test/known/full-disk-wedges-outbox`, which is expected to fail.
