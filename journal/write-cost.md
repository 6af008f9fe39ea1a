# Towards half a million writes a second

The aim was 500,000 writes a second for 60 s on 12 cores at a p99 of 50 ms, which leaves a write about 17 µs, and a million from eight gateways at 10 µs. **We missed both.**
At those loads a write cost 22 to 25 µs, and 18 to 22 from gateways. The profile is flat: outside the kernel's sockets and compression, no function has 3%. So we looked for work to leave out, and not for work to do faster.
A few changes paid a little. Compressing the shared log did harm where it was meant to help, and is now kept for disks that are truly short.

    bench/profile ./waybill --rate 500000 --duration 60s --server-cpus 0-11 --load-cpus 12-31

That prints µs a write by goroutine, package and function, with the kernel's part. [The roofline](roofline.md#where-a-write-goes-now) sets one such profile against the floor.

## What each change gained

Pairs ran at the same time on the same processor of a crowded machine, as in [gains.md](gains.md). Trust their shares, and not their times.

| Change | What it gains by itself | Measured by |
|---|---|---|
| Shards take turns at their calls | 19% of the engine (11 to 20). On 12 cores the lanes took 9.9 µs and not 11.0, and the pollers 9.1 and not 8.0 | Four pairs of `Rounds/peak` and `Rounds/peak-in-turns`; one run each at 430,000 a second, both overloaded |
| An empty shard reads the store for no new key | In a new cluster's first seconds, 33.7 and 29.5 µs a write against 41.7 and 38.6. Later nothing | Two runs each of 6 s at 55,000 a second, on three crowded cores |
| A profile guides the compiler | 5% of the engine (3 to 8), and 2% of a checkpoint. Whole clusters at 30,000 a second did not differ | Three pairs each of `Rounds` and `Stages`; four pairs of clusters |
| An entry has room for eight writes, and a long one fetches its calls ahead | Not measured alone. Those calls were 0.12 µs of a profile | |
| The Go library takes its lock once for 32 responses | Not measured alone. With a pacer for each client, the generator offers a million a second 1.4 ms late at p99, and not 27 s | One run each |
| The Go library keeps within what a connection may have open | One overloaded gateway got 105,000 and 73,000 writes a second through, against 53,000 and 62,000 | Two runs each of a trial build, with 8,192 in flight to one node on two crowded cores |
| The shared log is compressed | 32% of its bytes, for 1.0 µs a write | s2 on a real log; a profile on 12 cores |

## Turns

An entry is proposed, sent twice, logged three times, acknowledged twice and applied three times, and each step finds the shard's memory cold. At 500,000 a second a shard gets a write every 4 ms, and rounds are 2 ms apart.
So most entries had one write. Longer rounds would fill them, but a write waits for three or four rounds.

Entries [once lingered](by-the-packet.md#lingering-is-gone-785210b) for more writes, with a timer each. Now the calls wait instead, in eight lists by their shards, which take turns (`core/turns.go`).
The owner knows nothing of it, and is itself visited less often. The wait is a third of the batching delay, so at most 9 ms, and none while processors have room.

Those 9 ms are taken from the time in which clients fill their packets. By arithmetic that costs hub servers' packets 1.15 µs a write, and the one pair on 12 cores agrees: **for the standard load we have shown no gain in the whole.**
In that pair, the run with turns held a p99 of 230 to 360 ms for eight seconds, and the other fell behind at once. Gateways, whose packets are full anyway, should keep all of the gain, but our runs of them were overloaded, and an overload has no turns.

We had overlooked that turns spread the answers to one packet over the whole lap. Each then had a packet of its own, until replies learnt to wait for it.

## An empty shard

A key is known to be new if no finished checkpoint has it, and the owner has not lately created it. A new owner knows nothing of what the last one created, so for two checkpoints it reads the store for each key that it lacks.
A new cluster did that too, when most of its keys are new. On 12 cores the runs above 400,000 a second began with a p99 of 0.4 to 1.5 s, and one such second in 60 decides a run's p99.
A shard that has had no write has nothing to inherit. A node's reads of heads went from 17,000 to none. We have not measured how much of that first spike is left.

## Bytes: a wrong guess

A write put 2,600 bytes on the disk that three nodes shared, and at 380,000 a second syncs took 100 to 200 ms. We took the disk for the next limit.

A logged write has about 203 bytes: 75 of event, 31 of head, 23 of key, 21 of client, 18 of answer and 35 of the rest. Each entry adds 36. To derive the answer from the head would save about 25, and every reader would have to rebuild it.
So we tried s2 on a real log:

| Blocks of | 4 KB | 8 KB | 16 KB | 60 KB |
|---|--:|--:|--:|--:|
| What is left | 72% | 68% | 66% | 62% |

It ran at 0.7 to 1.0 GB/s, and MinLZ no faster. A lagging follower needs single entries read back, so blocks are of 8 KiB (`raftlog/compress.go`).

At first, slow syncs alone switched it on. On 12 saturated cores it then ran all the time, and with the long log's it took 2.1 µs a write, or 9%, while the disk had room. We take it that syncs were slow for want of a processor.
At 300,000 a second, that build was worse than the one before all of this work, in one run each: 33 µs against 30, and a p99 of 88 ms against 59.
So both now also need the processors to have room (`pace/disk.go`). That was half wrong in its turn: [the disk was the limit after all](disk-bytes.md).

The simulator does not compress, as one of its checks looks for an entry's bytes on the disks. We ran 300 seeds once with tiny blocks and without that check, and a drill of kills and pauses with compression forced on. Both passed.

## What did not pay

- **Another checksum.** CRC-32C took 0.5 µs a write. IEEE's takes as long at 230 bytes and at 64 KiB, and Go's own hash is faster only for the shortest. Much of that time is for being the first to read the memory.
- **Decoding a write with its place in a register** took an entry from 154 ns to 137. That is 0.03 µs a write, for a second set of decoding functions.
- **A short cut for varints of one byte** was no faster.
- **One tape for the store and the long log** was not built. By the profile it would save 0.1 to 0.2 µs, and half of the tapes' memory.
- **The profile as `default.pgo`.** Every `go test ./...` would compile all dependencies twice, which takes five minutes of CPU. So only releases and `bench/compare` use it.

## What is left

- **Overload does not heal.** 500,000 a second was carried for 22 s, at a p99 of about 300 ms, with compression still on. Then waits grew, with collection at 1.2 µs a write and replicas off the fast path, and the run ended at 394,000.
- **Eight gateways** did 360,000 to 460,000, on only eight or nine of the cores. With 8,192 calls in flight each, their connections passed the port's 4,096, and were refused.
  The library now holds such calls back. We have not run that on 12 cores.
- **The store's 4 µs**, for checkpoints and merges, are spent three times over on the same writes.
