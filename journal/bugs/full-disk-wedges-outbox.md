# full-disk-wedges-outbox

**State.** Fixed.

**Found by** an independent test of the Go library, after 1.0.0.

**How it showed.** An outbox whose two files take over about half of the room on their disk can never empty. Sending a write appends it
twice more, forgetting appends too, and the log shrinks only by a copy beside itself. Here a device with a disk of
8 MiB queues writes offline until that is 70% full, with no error, and then goes online and forgets every result at once.
The outbox fills the rest of the disk, and stops for good, with nothing else on the disk that could be deleted.

**Cause.** Sending makes the log longer, it gets shorter only by a copy beside itself, and nothing kept room for either.

**Fix.** The outbox holds that room in a file of zeros, and `Put` refuses a write for which it can't. On a full disk it gives the room up, rewrites the log and goes on.
An outbox that 1.0.0 has already wedged needs room from elsewhere, once.

**Cost.** Half as much disk again, and half a megabyte. A file system that compresses reserves nothing by zeros.

**Test.** `TestAnOutboxThatHasFilledItsDiskCanEmpty` in `client/outbox`, which needs root.
