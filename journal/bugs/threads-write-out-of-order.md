# threads-write-out-of-order

**State.** Fixed.

**Found by** an independent test of the libraries, after 1.0.0.

**How it showed.** "Threads may share it", and "its writes apply in the order of the calls". While the cluster is silent for a moment, a program
starts writes to one parcel on several threads, hundreds of milliseconds apart. They wait for the client's turn, which is no queue.
Java's monitor wakes the last comer first: the history is backwards, and the parcel ends in an earlier state. In Python a
thread that has just had its turn takes the next one too, so its later calls overtake those that have been waiting.

**Cause**, by the lines of 1.0.0. The turn is a lock, not a queue. clients/java/src/main/java/com/parcelwise/waybill/Client.java:26, :38 (also :106, :116): HotSpot's monitor wakes the last comer first. clients/python/waybill/client.py:39, :45: the thread that has just released the RLock takes it again.

**Fix.** The turn is a queue, for `put` too. A write that ends unsent ends those that wait behind it for its key, and a new write first cancels an unknown one of another identity to its key. Both had let a later write go first, in TypeScript too.

**Cost.** A caller with a long time-out may get `NOT_SENT` early. Threads that then issue their writes again race each other, as any threads do.

**Test.** `calls-in-order` and `unsent-keeps-order` and `retry-keeps-order` in `clients/conformance`.
