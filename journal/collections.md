# Collections and huge pages on a busy node

An earlier study charged half of a busy node's slow writes to collections and to the making of huge pages, and proposed to move the large buffers out of Go's heap.
We measured the most that could be gained, and left the buffers where they are. A busy node now takes its heap's size and its huge pages at once, and is collected only when that heap is full.

## The most that can be gained

[A patch](runs/no-collections.patch) for eb977a90 makes all pages before the node serves, and never collects. It ran in turn with that commit on a machine of 32 cores, with **the data in memory**:

    WAYBILL_DRAFT_FORMAT=9 WAYBILL_FIXED_DELAY=27ms bench/trial 380000 40s --dir /dev/shm/x

| | p99, ms | CPU a write, µs | Seconds of processor time that the host withheld |
|---|---|---|---|
| eb977a90 | 146, 120, 88 | 29.0, 28.5, 28.0 | 81, 9, 2 |
| With the patch | 100, 87, 82 | 28.4, 28.1, 27.5 | 36, 3, 2 |

In the quietest pair, both causes together cost 6 ms of the p99 and 0.5 µs. Most slow writes remained, in three seconds of every ten.
A node was collected twice in its first 9 s, and then every 10 s. Each collection marked for 22 to 55 ms.

## Why the buffers stay in the heap

The tapes of the store and of the long log were three fifths of the live heap. But they hold no pointers, so a collection does not read them. They are used again, so they make no garbage.
The node also sets the collector's goal by its budget, and not as a multiple of what is live. To move the tapes out would therefore make collections neither shorter nor rarer within the same budget.
It would add the risk of a use after free. The cache of heads and the tables' filters were outside the heap already.
