# The outbox

A scanner may lose its battery in the middle of a write, or be offline for a day, so it needs a queue on disk. But an id holds a time, and expires. We weighed giving a write its id when it is queued, when it is sent, or just before.
It gets one only when a node has just been heard, and the id is saved before the send. With 1,000 scanners killed in the middle of their work, each of 9,140 writes applied once and in order.

## The problem

The library's ids live in memory. A scanner whose battery is pulled between a send and its answer
comes back not knowing what it sent, and one that is offline for hours has nowhere to keep its scans.
Saving whole requests is not enough: an id is a time, so a saved one expires while it waits.

## When a write gets its id

| Option | What goes wrong |
|---|---|
| When it is queued | Offline, there is no cluster time to make it from. And after a day the cluster cannot say that the id never arrived. |
| At the first send, saved afterwards | A kill in between applies the write twice. |
| When the library's sample of time is fresh, saved first | A sample stays fresh for a minute. Scans from the first minute offline get ids that never leave, and after a weekend are unknown for good. |
| When a node was heard in the last second, saved first | Chosen (`Client.NewID`). It costs a round trip after each pause. |

No choice removes the last doubt. A write that was really in flight, on a device that stays away longer
than outcomes are kept, is reported as unknown. Issuing it again would be a guess about money.

## One write to a shard at a time

The first plan was the library's own: number a run of writes, chain them with `after`, and send them
together. It does not survive the window. A shard stops waiting for a predecessor that has expired, and the
predecessor always expires first. By hand, on `waybill dev --window 3s`, with ids 3.5 and 2 seconds old:

    the second write, with after = the first     APPLIED
    the first write                              EXPIRED
    its look-up                                  NOT_APPLIED, SUPERSEDED

The first write can now only be dropped, or applied out of order. Ids a microsecond apart make the gap
small, but not nil, and care at the restart cannot close it, since a copy of the second may be in the
network. Only the server could, by refusing a write whose predecessor has expired unrecorded, and the
library's own writes rely on its not doing so. So chaining was not built.

With one at a time, `after` is never used, and no order is needed between identities. So each write has
an identity of its own (in 1.0.0, each run of the program had), and the file holds no highest `seq`. Shards still
go side by side, 16 at once, and share their commits. The price, on a busy machine with three local nodes:

| A backlog of 1,000 writes | For each write, in three runs |
|---|--:|
| to 1,000 keys, on 8 shards | 1.3 to 1.7 ms |
| to one key | 5.8 to 6.1 ms |

    go test ./client/outbox -run NONE -bench Backlog -benchtime 1000x -count 3

A real link adds its round trip to the second row. A scanner makes a few writes a second.

## Which answers allow a new id

Only `NEVER_ARRIVED`. `CONDITION_FAILED` and `CANCELLED` are `NOT_APPLIED` too, but they are decisions,
and a new id would overturn them. `INVALID` looks final and is not: it speaks of one copy, and a node of
another version may have taken an earlier one. The outbox cancels the id to find out.

## Two syncs that bbolt leaves out

The file was bbolt's until [damage to it gave wrong answers](client-bugs.md). Its successor makes both of these syncs too.

It does not sync the directory of a new file. And a process killed inside a commit can leave an id that
the next one reads from the kernel's cache, though the disk lacks it. Sent, and followed by a loss of
power, that write would apply twice. So `Open` commits once before anything is sent. Both come from
reasoning: no test here cuts power.

## The test

    go test ./client/outbox -run Killed -v -kills 1000

The first full run passed: 1,000 scanners and 13 nodes killed, 9,140 writes, with `EXPIRED` heard 131 times
and `NEVER_ARRIVED` 52 times. Half of the kills are by a timer. The others are aimed at the moments when a
write leaves, an answer arrives, or a result is noted, which are too short to leave to chance.

A test that passes at once proves little, so four bugs were planted by hand. The run of 40 kills caught each:

| Planted | The events of one parcel |
|---|---|
| The id is not saved before the send | 21 for 20 writes |
| `EXPIRED` gets a new id without a look-up | 17 for 16 |
| A shard's writes go together, without `after` | 14 for 20 |
| `NEVER_ARRIVED` is taken as final | 13 for 14 |
