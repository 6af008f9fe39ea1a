# Bugs at the client's edges

An outside review got wrong answers out of the Go library and its outbox, with a cluster that did nothing wrong.
The library trusted its caller's memory, and the outbox trusted its disk. Now the library copies what it keeps, and the
outbox keeps its file twice. One file with checksums was the other option, and lost on one fact: it cannot tell a torn
last record from a damaged one. Two files cost no more syncs than the one did.

## One write's operations applied under another's id

**Cause.** A call kept the caller's slice of operations. That looked safe, as `Write` blocks. But a write whose caller
has given up stays in the library, and is sent again ahead of the next write to its shard. By then the caller had
refilled the slice: "add 1" to one parcel became "add 4000".

**Fix.** Operations are cloned, deeply, each time they cross between the caller and the library. Cloning only when a write is
given up would be cheaper, and would leave `WriteAsync` with a rule in a comment, whose breach is a wrong amount of money.

**Siblings.** We went through every pointer and slice in the two packages' exported types.

| Memory | Was it shared? |
|---|---|
| The operations given to `Write`, `WriteAsync` and `Retry`: the slice, and each operation | Yes |
| The operations handed *out* in `UnknownError.Write` | Yes, with the copy that is sent later |
| `Config.TLS`, read at each dial | Yes |
| The outbox's `Config.Client.Addrs`, read in the background after `Open` has returned | Yes |
| Results, records and pages | No: each is decoded afresh |
| The outbox's `Write` and `Result` | No: they are encoded in `Put`, and decoded for each reader |
| What a `Tap` sees | Lent for the call, as its comment says |

**Why the tests missed it.** Every test, and the load generator, built new operations for each write. They played a bad
network and bad nodes, and never a careless caller. `TestTheCallerMayReuseAllThatItGaveOrGot` now spoils all that it has touched.

## A damaged outbox

**Cause.** The outbox was a bbolt file. bbolt has checksums only on its two meta pages, and if the newer is bad it silently
goes back one commit. If that commit had saved a write's id, the write got a second id and applied twice. A flipped bit in
an entry sent 5000 for 4000, or stopped the queue at an entry that no longer parsed. A short file was a panic in `Open`.

| Option | What is left |
|---|---|
| bbolt, a checksum in each entry, and every commit made twice | Its inner pages have no checksums. A bad pointer can bring back an old entry, whole and without its id, or panic. |
| One log with checksums | A bad last record may be torn, or may be the id that was acted on. |
| One log, and a header with its synced length | That is safe, but one bad bit stops the queue, or puts every earlier write in doubt. |
| **Two logs, synced one after the other** | Damage to both, which is an error that touches nothing. |

A crash tears at most the file that is being written, and damage to one file looks just like that. So one rule mends both:
take the file that is whole and the longest ([`mirror`](../client/outbox/internal/mirror/mirror.go)). The price is that the queue,
at most 64 MiB by default, is held in memory. A write from a backlog, in three alternating runs on a busy machine:

    go test ./client/outbox -run NONE -bench Backlog -benchtime 500x

| | bbolt, ms | Two logs, ms |
|---|--:|--:|
| To one key | 5.4, 6.4, 6.2 | 3.4, 5.3, 4.2 |
| To 1,000 keys | 1.5, 1.6, 1.7 | 1.9, 1.4, 1.2 |

**Siblings.** A `Put` that fails after the first file has it is cut off again, so that it cannot come back at the next start.
The catalog's bbolt file belongs to etcd, is checked at each start, and has copies on other nodes. The library itself has no file.

**Why the tests missed it.** They killed the process a thousand times, and a kill damages nothing. The docs even said that the
rest was left to bbolt. The tests now flip and cut each file at every byte, and tear a commit at every byte.

## New writes overtook saved ones

**Cause.** Order is kept within an identity, and each `Dial` is a new one. A program that restarted and retried its saved writes had
no way to make its new writes wait for them, short of stopping until all were answered.

**Fix.** The library's queue for a shard now belongs to the program's name, and not to one identity. Within an identity the owner
keeps the order, by `after`. Between two, the library sends nothing until the earlier one's writes to that shard have their answers.
`RetryAsync` puts saved writes in that queue. The other way was to let a program take its old identity again. That needs its highest
`seq` on disk, and two copies of a program that both do it would give one id to two writes.

## A client stalled when cluster time stepped back

**Cause.** An identity's `seq` must rise. One that had been stamped from a fast clock kept every later `seq` in the future, and all were refused.

**Fix.** We had [turned down](request-id.md) a new identity, because its writes would overtake the unanswered ones. The queue above
removes that objection. If the wait would pass 10 s, the library takes a new identity, and all shards without an unanswered write go on.
The writes with future ids cannot be settled: a copy may still apply, and a cancel is refused too. They end as unknown, and later writes
to their shards as not sent, so that they fill no places. Letting owners record a future cancel would free those shards too. It would also
let any client leave records that last until the year 2200, so we did not.

**Sibling.** In the outbox, 16 such writes would have taken every place in flight. One now steps aside.

**Why the tests missed both.** Both were known, and written down as limits, with advice that gave up the order. No test ran two
identities of one program against one shard, and the fake cluster's time only rose. `client/order_test.go` does both.

A random test of 60 restarts then found a hole in the fix, in 1 run of 150: a retry whose caller gave up while it was still *queued*
had no place in the order yet, and was overtaken. It now keeps its turn (`TestOrderHoldsThroughRestarts`).

## One damaged length stalled every call

**Cause.** An independent audit flipped one bit in the length of a response, on a stream without TLS. The frame then seemed half a megabyte long, and its checksum
could not be tested until that much had come. Each pong counted as part of it, and so as a sign of life. The client pinged once a second, and would have waited for hours.

**Fix.** An unfinished frame must grow by 4 KiB in every 7 s. A fixed time would never let a large page through a slow link. Our first fix allowed 1 ms for each byte so far,
and the audit pointed out that swallowed pages would then buy 17 minutes. A checksum for the header alone would
find the damage at once, but changes the protocol, and a broken proxy could still make a frame trickle.

**Why the tests missed it.** They lost, copied and delayed whole frames, and damaged only what the checksum covers. `client/read_test.go` now has the damaged length, and a page at 10 kbit/s.

## A crash and one flipped bit shut an outbox

**Cause.** The same audit killed a scanner between the two writes of a `Put`, and then flipped a bit in the zeros that end the first file. That file was the longer and not whole,
so `Open` refused both, although the copy had every record that counted. Nothing was lost, but the device was stuck until a person came.

**Fix.** A whole copy is enough if the first file is ahead by just one record, as such a crash leaves it.

**Why the tests missed it.** They tried every damage after a clean stop, and every crash without damage. One now does both.
