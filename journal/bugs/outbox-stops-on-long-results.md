# outbox-stops-on-long-results

**State.** Fixed in all four libraries, for the writes that this version queues.

**Found by** an independent test of the outboxes.

**How it showed.** A Go outbox had 1,500 writes with 16 parts each, and another program filled the disk. The outbox stopped with some hundreds left, until results were forgotten. Python's did the same with 30 long states in each write. Nothing was lost.

**Cause.** Go reserved 256 bytes for each result, whatever the write. The other libraries counted the operations, but not the states that a result repeats. Every test of a full disk had short results.

**Fix.** A put reserves room by its operations, its parts and the states that it sets. Go also allows for the state that a failed `move` reports, and keeps the figure in a field that older versions pass over.

**Cost.** A queued write takes more disk: in Go about 20 bytes for each operation, or about 370 if it has a `move`, and in every library the length of its states once more.

**What is left.** In Java, Python and TypeScript, a failed `move` that reports a long state can still outgrow its row, and then draws on `FILE-room`.

**Tests.** `TestAFullDiskHasRoomForLongResults`, and the conformance case `outbox-needs-no-more-disk`.
