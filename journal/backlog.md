# Working off a backlog

## The problem

An independent audit ran the drill of bad disks at half the best rate, where all before had run it at 2,000 writes a second. After each outage
of a majority, writes waited 13 to 19 s more, against a promise of 10. Refilling the lost disk took longer each time, until one missed its 90 s.

    waybill drill --scenario disks --seed 30126 --rate 110000 --shards 2000 --clients 6000 \
        --node-cpus 10-21 --load-cpus 22-31 --disk-size 12884901888

We had written that [only spare capacity could help](outages.md#what-is-left), and then guessed that the snapshots took it. They took 6%.
Each node's metrics, read every second, and profiles showed the rest. Of the two nodes that had to work off over a million writes:

- **One owned everything.** Only the node with the longest logs can win elections. It kept all 2,000 shards for 11 s, and then 1,359, since a shard went
  only to its first choice of owner. That node was at the end of its six threads while the other used one.
- **Its cache was cold.** Two writes in three had to read their head from the store, at 22 µs, which was 23% of its time.
- **Catching the other up took 7 s.** Reads of the log queued behind those thousands of heads, and went a few shards at a time.
- **It walked its parked calls** 40 times a second, which took 8%.

Together they decided about 100,000 writes a second for the first 11 s, which is less than was arriving.

## What was tried

The longest wait after each of the three outages had ended, in seconds. One run each, on a host whose speed varies. The outages last 9 to 15 s, as the drill copies disks in them.

| | First | Second | Third |
|---|--:|--:|--:|
| Before | 17.7 | 12.9 | 18.7 |
| Warm-ups, second choices of owner, log reads that wait for no heads, a quicker poll | 8.2 | 7.8 | 12.7 |
| The same again | 8.4 | 10.2 | 9.4 |
| The winner hands over before it serves, and hub servers ask for the map | 8.4 | 8.3 | 9.4 |
| **As landed**: repairs yield at once | 7.6 | 7.9 | 8.2 |

**A warm-up** reads a shard's latest heads in one pass, at about 1.5 ms a shard. A node's loads fall from 70,000 a second to 10,000 within two seconds, where that took twenty. It
comes after a reign's 16th load, so an idle shard never pays. Followers could keep a cache instead, but every write would pay for it twice more, and it would not survive a restart.
The danger is a head that is written, cached and evicted while the store is being read. A planted bug of that kind showed in only 2 of 20,000 seeds, until the simulator began its warm-ups at the first load.

**Second choices** made the two nodes equal, but only after the first had served for a second or two. By then it had warmed a thousand caches in vain, and told every hub server that it
owned everything. The new owners then had to search their disks for the ids in flight: 150,000 look-ups. So an election's winner now hands over before it serves at all.
It does not wait for the other node to be ready if the shard has no majority without it. Only an owner that was itself just handed the shard waits, so that two nodes with different maps can't toss it back and forth.

**Repairs yield.** Our first signal was the port's `swamped`, which takes a second to come on, and never came on a node whose share of the backlog was waiting at the other's door. Any wait at the gate in the last 1.5 s now counts.
One snapshot always goes on, and so do all that a shard needs for its majority. Without that exception, 200 such shards took 14 s in the simulator, and with it under 5.

**That was not enough.** The audit then ran small drills on starved machines, where a thousand clients fill no gate however far behind they are. Two broke the 10 s, with 10.2 and 12.8, and did so again beside
the old code, which passed. But it had run on other cores of that machine, which proved to matter, and further variants were too noisy to tell. The faster refill is a likely cause, and no more than that. So snapshots also go one at a time for 10 s after a node has started, or has refused a call for want of an owner.
Both drills then passed, with 5.2 and 7.8 s beside the old code's 9.5 and 8.5. The price is that a shard which stays without an owner slows all of a node's repairs.

Two nodes now decide 350,000 to 420,000 writes a second while a backlog lasts.

## What it cost elsewhere

The standard load is as it was. In three alternating pairs of `bench/trial 170000 15s`, p99 was 53, 41 and 37 ms before, and 47, 37 and 26 after.

**Hand-overs got slower.** A node that came back took 667 shards at once, and now warmed them all at once too, which is a second of CPU. Its return from a kill cost 236 ms, and a rolling restart 493, against a target of 500.
Warm-ups now hurry only while there is a backlog, which gave 110 and 417 ms. A node's shards also come back over 2 s.

That led to an older fault, which is not mended. In rolling restarts made back to back, a node is handed a thousand shards a second after it starts, and at times stalls as a whole: for 771 ms with the old code, and 707 with the new.

    waybill drill --seed 50121 --faults rolling-restart --duration 50s --window 1m --rate 110000 --shards 2000 --clients 6000 --node-cpus 10-21 --load-cpus 22-31

We first suspected hand-overs that fail, which cost 300 ms, but counted none. The node takes 280 MB of fresh memory in that second, which is slow on a virtual machine, and the two stalls that a profile caught showed that. Touching the
heap's pages five times as far ahead gave 395 ms in one run, and 338 without it in the next, so we dropped that.

## Filling an empty disk

| | The first four repairs, s |
|---|---|
| Before | 15, 25, 49, 87 |
| The sender reads each pack of texts once, not once for each event | 15, 23, 38, and no figure |
| 16 snapshots at once, not 8 | 9, 16, 27, 55 |
| The receiver sorts outside its lock, and commits at most 16 MiB at once | 9, 15, 28, 55 |
| **A snapshot gives up its place once it is streamed** | 6, 10, 18, 24 |

**The fourth row gained nothing by itself**, though the sorting was over half of the receiver's work. Timings showed a convoy. A sender's snapshots shared its rate, so all ended together. They then
waited together to be installed, for 0.43 s, while the sender idled. Places for streaming are now few, and taken in turn, and those for waiting many. The senders' 96 MiB a second is now the limit.
We did not measure the last row without the fourth.

A review found that this let a node with a budget of 256 MiB take 326. The places now follow the budget.

## Found on the way

- A node that failed while it was being profiled died instead of starting again: the profiler's signal outlived the `exec`.
- A damaged disk that was over half full could never have been repaired, as the old data stayed until the new was whole. It now goes early if it must, while every shard has an owner.
- The storm's missed target was the drill's own doing. It lacked the tuning that `bench` has, so its own garbage collector stalled all clients three times a second.
  We had blamed the trace writer. An audit matched the slow tenths of a second to the collections: a median p99 of 46 ms in those, and 16 ms in the rest.
  With the tuning, one of the few collections left fell 3.2 s after the kill, twice. The drill now collects as the storm begins, and has room for all of it.

## The same drill on a slower host

At `7100049` an audit ran `disks` on a host with a slower disk and slower cores. One outage cost 11.4 s more, a 2 s loss of all power cost 9.4, and the repairs left no time for the last fault.
Each node's counters, read every second, showed no single cause. Two nodes worked off about 330,000 writes a second, with 11 of the 12 cores busy. They took 2 s to start, and 3 s more to reach that rate.

| What we saw | What we did (`8eec929`) |
|---|---|
| After a loss of power almost nothing was answered for 10 s, just as long as the first search for damage reads 256 MiB a second. | That search slows down while clients wait at the gate, for up to 20 s, and makes up the time afterwards. |
| The first 3 s forwarded up to 150,000 writes a second. Hub servers still avoided the nodes that had refused them in the outage, and those were now the owners. | The first answer after 3 s without any ends all avoiding. |
| "One snapshot at a time" was one after another without a break. | While clients wait, a node rests four times as long as the last one took. |
| The senders of a refill mostly waited for their limit of 96 MiB a second. | It is 160. On a link of 1 Gbit/s, neither leaves much room. |
| A quarter of the log's replay went on first touching the heap's pages. | Another thread touches them meanwhile. |

With the first change alone, the scenario made all its faults, and the loss of power cost 7.0 s. But one outage still cost 10.05.
The other four were not measured one by one: the host's own changes of speed were larger than any of them. These are the waits beyond each outage of about 10 s, in the order of the runs:

    waybill drill --seed 30126 --faults amnesia-old --duration 75s --rate 110000 --shards 2000 --clients 6000 --node-cpus 10-21 --load-cpus 22-31

| All five changes, and a swamped node's turn of | Replies wait for | Seconds |
|---|---|---|
| 64 requests | every client | 8.4, 8.3 |
| 32 | every client | 8.5, 9.1 |
| 32 | none | 7.6, 6.3, 6.9 |
| 32 | clients that send copies | 6.2, 7.5 |
| 64, as in the first row | every client | 6.2, 7.0 |

The longest waits were scanners', so we guessed that long turns favoured the hub servers. The third row seemed to show that held replies were to blame. **The last row shows that it was the host.**
We kept turns of 64, and hold replies only for clients that send copies, as only there was a gain ever seen. [The audit](../docs/audit.md) has the scenario's run with all of this.

Not tried: the Raft library took about a tenth of the processors meanwhile, probably because a follower that is being refilled keeps its shards off [the steady path](steady-replicas.md).

## What is left

An outage of T seconds at this load costs about 4 + 0.3 T seconds more. The 4 are a restart, elections, and two seconds of cold start. So **an outage of over about 18 s still passes 10 s**, and a shorter one on a slow host.
A warm-up reads at most 256 KiB of a shard. A snapshot of a shard with over a thousand checkpoints behind it reads its older texts event by event again.
