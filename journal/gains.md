# What each change gains by itself

The other pages often give one figure for a day's work. Such a figure can hide a change that does nothing. So this page has a row for each change that was made for speed,
and where we had only a joint figure we measured the commit against its parent. **A few changes made most of the gain.** Several small ones cannot be told from noise, and one of those has been taken out again.

The gains do not add up. Each is against the code of its day, and a later change may have made it smaller.

## How they were measured

| In the table | Means |
|---|---|
| A link | That page has the change alone, and tells how it was measured. |
| `Rounds`, `Stages`, `WarmWrite` and so on | That Go benchmark, built at the commit and at its parent. Both ran **at the same time on the same processor**, and we compared their CPU time. The figure is the median of three to five such pairs, with their range. |
| Clusters | Two whole clusters, the commit's and its parent's, at the same time on the same eight cores of an idle machine. The figure is the nodes' CPU a write, in each of three pairs. |

The benchmarks ran on a virtual machine that was several times overloaded, where one run in turn after another can differ by a third. Side by side, both builds meet the same rivals at the same moments:
a build against itself gave +0.3% (−0.2 to +1.8). Two builds also differ in where their code lies, so **we take anything under 3% for noise**.
The caches were colder than on an idle machine, and a write in `Rounds` took 12 to 25 µs. So trust the shares, and not the times.

    go test -c -o after ./internal/engine/core       # and "before", at the parent
    for build in before after; do taskset -c 3 ./$build -test.run '^$' -test.bench Rounds/one -test.benchtime 500x & done; wait

`Rounds` and the owner's `Write` were changed to read the thread's CPU clock in place of the wall's. [The runs](runs/gains.txt) are all kept.

Each benchmark sees one part of a write. `Rounds` is the engine of three nodes, `Stages` is the store of one, `WarmWrite` is the port without the kernel, and `WriteAsync` is the Go library with a port that says yes.

## The table

| Commit | The change | What it gains by itself | Measured by |
|---|---|---|---|
| | **Replication** | | |
| c6a4837 | Raft's fast path | 64 to 52 µs a write | [One run each](steady-replicas.md) |
| f42a999 | Fewer visits to a shard | 7% of the engine, within its range | [Five runs each](by-the-packet.md#the-numbers) |
| 432adf2 | Lanes fetch their work ahead | 5% of a whole write | [Switched within a run](by-the-packet.md#the-numbers) |
| 785210b | Entries no longer linger | Costs 0.5 to 1.4 µs, and is simpler | [Switched within a run](by-the-packet.md) |
| 4e2196d | Entries stay in the record that logged them | 5.9% of the engine (1.4 to 6.3), and 17% of its garbage | `Rounds` |
| 6ed5e26 | A follower applies as it appends | 5.0% of the engine (4.0 to 5.5) | `Rounds` |
| 41433ff | Acknowledgements leave with the round in which their sync ends | 0.3 ms of a commit's 4.15. CPU is within noise | [Switched within a run](replication-cost.md#what-was-changed); `Rounds` |
| 16a82f2 | A message fetches half as many lines | **Nothing.** It cost 0.9% (0.7 to 2.2), and 7% (0 to 8) with 50 shards | `Rounds` |
| af04138 | A slot is found by arithmetic, and a reader is not copied | 3.4% of the engine (3.1 to 4.0) | `Rounds` |
| 0d2cb97 | A follower applies before it appends | Within noise | `Rounds` |
| d635166 | Entries' places lie in pages | **Cost 3.1%** (0.7 to 6.7). It saved 2% of the garbage here, and an eighth in a node, whose logs are longer | `Rounds`; [a profile](replication-cost.md#what-was-changed) |
| cba4f4c | No load for a test of nil, which those pages had brought | Within noise, at 1.8% (0 to 2.1) | `Rounds` |
| fa7e42d | The next entry's memory is fetched ahead | 3.7% of the engine (2.6 to 3.9) | `Rounds` |
| 023dcef | A checkpoint fetches its replicas ahead | Its round takes 1.0 µs a shard, and not 1.8 to 2.0. CPU is within noise | Switched within `Rounds`, three runs |
| 023dcef | Logs are trimmed at their ticks | Not measured alone. With the row above, the longest rounds are within noise | `Rounds` |
| 86d586f | An owner commits ahead of its own disk | p99.9 from 58 ms to 25 beside a busy disk. Otherwise nothing | [Three runs each](own-disk.md); `Rounds` |
| e257a59 | Reading the log back asks for a window less often | 49% (44 to 56) of reading one shard's entries after another's | A benchmark of 800,000 such reads, not kept |
| b7a6ade | A learner that waits for its snapshot is left out of the fast path | 35% of the survivors' CPU, while a refill's snapshots queue | [Three runs each](repair.md#after-an-outage) |
| | **The owner** | | |
| 5f65751 | Patches for large records | An add to 25 KB from about 280 µs to 26 to 58 | [Three runs each](patches.md#figures) |
| 5f65751 | A pipeline's heads are read together | 1,900 to 41,000 writes a second to uncached keys | [Three runs each](patches.md#figures) |
| 5e6aa12 | Our own cache of heads | 989 ns to 584 | [One run each](memory.md#the-head-cache) |
| 5a3c0a8 | One visit to the head, no read for a new key, and answers as bytes | 29% of the engine (20 to 29). The three were not measured apart | `Rounds` |
| 51d8aa2 | Forwards and reads allocate next to nothing | 11% of the engine (9 to 12) | `Rounds` |
| 496ccdb | Reads wait in batches | Within noise, at 2.4% (0.3 to 2.6), with a read for ten writes | `Rounds` |
| 5538a93 | A ring of the latest completion records | 10% of the CPU in a storm of retries. Without retries it costs 1.7% of the engine, which is within noise | [Three runs each](owners-data.md#prompt-retries); `Rounds` |
| 51b58a2 | A new key needs no search of pending entries | 0.36 µs a write in a deep backlog. Otherwise within noise | [A profile](owners-data.md#knowing-that-a-key-is-new); `Rounds` |
| bf0621c | A field is looked for after the last | 76% of a write of 64 operations (73 to 77), and 9% of an add to a large record. Otherwise within noise | `Write`; `Rounds` |
| bd23eda | Large heads lie in borrowed buffers | Within noise. It was for entries that grow in a real node, where it was not measured alone | `Write/large-records` |
| a705bcc | A large head is fetched ahead | 38% of an add to a cold record of 25 KB (37 to 40) | `Write/large-records` |
| | **The store** | | |
| b9d60dd | Writes are buffered, sorted and packed | 23.6 µs a replica to 3.0 or 4.0 | [Its benchmark](store.md#what-was-measured) |
| 99a3370 | One tape for all shards | To 2.7 or 2.8 µs | [Its benchmark](store.md#what-was-measured) |
| d0066b8 | Heads are merged in tiers | Bursts from 2.5 cores to 1.5, and hardly any CPU | [One run each](store.md#the-design) |
| de28386 | Tracks, a radix sort, fewer rests, and no compression of texts that do not shrink | 30% of the store (30 to 34). Apply, which has only the changes to the tape, halved. The others were not measured apart | `Stages` |
| 796bdc6 | A tournament for merges, and a write is decoded once | 13% of the store (10 to 18): 20% of merges, and 11% of checkpoints | `Stages`, 28 checkpoints. With 10 it was within noise |
| 8ca227d | A recent retry needs no index, and surveys and merges of texts are rarer | Within noise. It is for retries and for large stores, and was not measured alone there | `Stages`, `StandardLoad` |
| b3f2799 | Smaller items for the sort | **Nothing.** It cost 3.4% (2.8 to 3.5). It is no more code | `Stages` |
| f53a65f | Slots are handed out track by track | 4.9% of the store (4.4 to 5.0) | `Stages` |
| 5d5b6f2 | A track keeps its spare lists | 4% of the store's garbage. CPU is within noise | `Stages` |
| a5b9f6f | A view has its filters side by side | 14% of learning that a key is new (−1 to 22) | `StandardLoad` |
| bc58b11 | A merge fetches each pack ahead | **Nothing**, at 0.0% of merges (−6.5 to 5.2). **Taken out** | `Stages` |
| 6f09626 | The first scrub reads heads first | Nearly half the time of the first reads from a cold disk | [Five runs each](repair.md#after-an-outage) |
| | **The port** | | |
| | Paced pollers in place of goroutines | 20.0 µs a request to 13.5 | [Its benchmark](client-protocol.md) |
| f485509 | Clients gather for 15 ms in place of 4.5 | 2 to 12% of a write, at the limit | [Switched within a run](fuller-packets.md) |
| 257068f | A second packet draws no bare ACK | 0.3 to 0.9 µs of a packet's 11.3 | [By connection, within a run](port.md#the-kernel) |
| 257068f | The state of TLS is fetched ahead | Not measured alone | |
| b295559 | A pass fetches its streams ahead | Not measured alone | |
| e2601fd | Prefetches load nothing | Not measured alone | |
| cd63a40 | The brief is made while the request is warm | Not measured alone | |
| 3a8441d | A lossy stream's writes are not remembered | Not measured alone | |
| ca3e974 | From a request's bytes to its brief in one pass | 42% of the port's warm work (37 to 45), and its last allocation. The engine got 7% dearer (6 to 9) | `WarmWrite`; `Rounds` |
| 6eeeef4 | Pollers share fewer lines | Not measured alone | |
| 60f7c91 | A stream in bulk uses its buffers again | Within noise, at 2.9% (1.4 to 6.0) with 256 in flight. Not measured alone with more | `WriteAsync` |
| | **Processors and memory** | | |
| b2a5513, 86d0023 | Huge pages, and then by default | 13% of a node | [By node, within a run](memory.md#huge-pages-by-default) |
| 659d6b8 | An overloaded node moves memory into huge pages slowly | Not measured alone. It was 7 to 20% of a survivor with two processors | [A profile](repair.md#after-an-outage) |
| 16f34ef | Only as many lanes as can run side by side | 15% of the engine (14 to 16) with 50 shards, and nothing with 2,000 | `Rounds`; [by node](threads.md#fewer-threads) |
| 3e671e9 | Each node of a benchmark has its own CPUs | 23.2 µs a write to 20.9. This is the benchmark's gain, and not the program's | [Switched within a run](threads.md#fewer-threads) |
| d408147 | A round is mostly done alone | 20.6 µs to 20.2, and 20.9 to 19.8 in another run | [Switched within a run](threads.md#fewer-threads) |
| 7d4f57e | More pollers | At 450,000 a second, a median of 53 ms and not 130. That is one run | [Whole runs](threads.md#more-pollers) |
| dc5cf24 | The delay rises to 27 ms | At the limit, p99 from 62 ms to 58, which is within noise. Any delay of 12 ms or more halves it | [Switched within a run](threads.md#the-pacer) |
| a8179f3 | A long delay adds at most 1 ms between passes | Not measured alone | |
| 1425a1b | A quiet monitor thread | On two cores, p99 from 43 ms to 33. Nothing on 12, where c7b00b1 leaves it out | [Switched within a run](small-machines.md#what-was-tried) |
| 45c03b9 | One link for two nodes | On two cores, p99 from 31 ms to 24, and 18% of the packets | [Switched within a run](small-machines.md#what-was-tried) |
| e157f1e | Rounds serve the sockets, on two cores | 1.2 to 1.6 ms of the median | [Switched within a run](small-machines.md#how-far-apart-rounds-are) |
| e157f1e | Rounds are 2 ms apart there | The machine from 62% busy to 54, for 2 ms of the median | [Switched within a run](small-machines.md#how-far-apart-rounds-are) |
| f084f9e | Clients keep less in flight | The p99 of an overload from 11 s to 9, and no goodput | [Three runs each](less-in-flight.md#the-numbers) |
| f084f9e | Rounds wait for the beat while sockets queue | Nothing on three nodes, and 23% in a simulated fleet | [Switched within a run](less-in-flight.md#the-numbers) |
| | **Follow-ups and feeds** | | |
| 3188d6c | Follow-ups are read where they lie | Not measured alone | |
| 52c78e3 | They make no garbage in the port | Not measured alone | |
| 6449a49 | A woken read asks only for what woke it | 780 are admitted at a time, and not 85. The time was not measured alone | [Counted](feeds.md#waiting) |
| | **The Go library and the load generator** | | |
| 00b9910 | Tables of one array, and no system call for the time | 4.9% (3.8 to 8.2) | `WriteAsync` |
| b1d9748 | An answer is decoded in one allocation | From 15 allocations to 9. CPU is within noise, at 2.7% | `WriteAsync` |
| f364895 | A request's memory is used again | 16% (15 to 18), and from 8 allocations to 4 | `WriteAsync` |
| 1c181f5 | The generator's first collection stays in the warm-up | Not measured alone | |

[A later page](write-cost.md#what-each-change-gained) goes on with this table.

These changes came after 1.4.0. Figures are for a write on three replicas.

| The change | What it gains by itself | Measured by |
|---|---|---|
| All owners get their calls in one turn, and forwarded calls wait at the owner | 30.7 to 26.3 µs, with a lap of 12 ms and 3 ms more delay in all. At the same lap, about 1.4 µs of the engine's 11 | [Two runs each](one-turn.md#what-it-gains) |
| The rounds sleep on a timer of the kernel, and a turn begins on time | 2 ms of the median, and 8 of the p99 | [Four crowded cores](one-turn.md#sleeping-on-time) |
| More workers for a turn's rounds | 2.4 ms of the median and 4 of the p99, for up to 0.4 µs | [The same](one-turn.md#each-change-to-the-waits-by-itself) |
| The end of a sync wakes the rounds | 0.4 ms of the median, which is near the noise | The same |
| A hub server sends just before its node's turn | About 10% fewer packets, and 0 to 0.9 µs, for 1 to 2 ms of the p99 | [Single runs](sending-for-the-turn.md) |
| A round that has made many replies wakes the pollers | 0.75 ms of the median | The same |
| A pass counts its calls at once, and replies stay in the stream's memory | 0.15 µs | The same |
| Tables are coded directly, and merges move heads without decoding them | Half of the tree's merges, and 9% of a checkpoint | [A replay, side by side](direct-coding.md) |
| Completion records that expire soon are neither merged nor read | 12% of the store over five minutes, and nothing where outcomes are kept for days | [The same](direct-coding.md#completion-records) |
| A checkpoint that lags uses up to three goroutines | Half its time on the clock, for a third more processor time while it lags | [The same](direct-coding.md#a-checkpoint-that-lags) |
| Smaller slices of filters, fewer copies, and a later yield | About 5% of a checkpoint, which is near the noise | [The same](direct-coding.md#what-each-change-gains) |
| The encoder checks a write against shared runs of a fixed size | 0.6 µs | [Clusters side by side](shared-runs.md#what-each-change-gains) |
| The long log's tape is read once, and a loan's texts are fetched ahead | 0.1 and 0.08 µs | The same |
| The encoder reads lengths inline, and an entry's times have their own signature | 10% of the encoder, and 7% more under the aged load | The same |
| A router is polled only for a late forward | 0.08 µs (0.02 to 0.13) | [Pairs of `Rounds`](owners-rest.md#what-each-change-gains) |
| An entry confirms the reads just before it | 0.08 µs, which is within the noise | The same |
| Less garbage from hot shards, tapes and checkpoints | 311 to 209 MB for 2.6 million writes | The same |

What was measured and never built, or built and never kept, is on each page: [writing an event once](events-once.md), [replicating by the packet](by-the-packet.md#the-last-step-built),
[pinned lanes and one loop](threads.md#what-lost), and [one connection for a hub server](fuller-packets.md#one-connection-for-a-hub-server).

## What we learnt

- **Counting cache lines misled us.** 16a82f2 halves them and gains nothing, while 5a3c0a8 and 51d8aa2, which remove steps and allocations, gain the most.
- **A prefetch must be measured where it is put.** Those of a705bcc and 023dcef take away a third and a half of their work. That of bc58b11 had as good a story, and did nothing.
- **Two changes that gain no CPU stay**, as later ones are built on them: 16a82f2 and d635166. They are the first places to look for code to remove.
- **Two clusters side by side need an idle machine.** On the overloaded one, a build against itself differed by 2, 12 and 38%.
