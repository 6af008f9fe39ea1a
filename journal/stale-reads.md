# Stale reads

## The problem

Across three regions a strong read cost as much as a write: a trip to the owner, and another from there to a majority. At 12, 20 and 25 ms its median was 32 ms.
Most reads are shippers' polls, which can bear seconds of staleness, and each region holds a replica of everything.

## The choices

**What is a proof?** A replica's last applied shard time would cost nothing, but cluster time is wrong if most clocks are, and an idle shard logs none.
A heartbeat's arrival proves nothing either: it may have lain in a socket through a pause, or come from a deposed owner.
So the replica asks, the owner answers after a confirmation, and the answer counts from when it was *asked*. Only one machine's clock is involved. [`stale/doc.go`](../internal/engine/stale/doc.go) has the rule.

**When to ask?**

| Option | |
|---|---|
| Only when a shard is read | Free while idle. But a parcel is read seldom, and on a quiet cluster nearly every read would find no proof. Not built. |
| Always, with heartbeats of its own | A question, four heartbeat messages and an answer for each replica, on top of an idle shard's four messages in 2 s. Not built. |
| **Always, and wait for the next heartbeat** | Chosen. Each heartbeat already carries the number of the owner's latest confirmation, so a question only raises that number. Questions and answers leave at ticks, when the node is awake anyway. A proof is then up to 4.5 s old. |
| **Urgently, on demand** | Chosen too, for shorter bounds. One read sets the demand for the whole node, as the next is likely to be of another shard. |

**Where to read?** From the store, also at the owner. The cache of heads is right only for one ownership, and keeping it right at followers would cost every write.
A head and its events are two reads, so a read is given to the owner if an entry erases the record or deletes a history in between.
So is anything that needs a decision or a cursor. That leaves the replica only the plain cases.

## What went wrong

- **The first checker demanded too much.** It let a stale read raise what later reads must show, and 5 seeds of 600 failed. A follower can hear of a commit and apply it while the owner still waits for its own disk.
  The write is safe, but not yet acknowledged, and a strong read rightly lacks it. So a stale read binds no other, in the simulator and in the audit, and the users' page says so.
- **"The questions are too small to matter" was wrong.** On a link of 30 kB/s with 128 shards they cut the writes that got through from 1,315 to 1,098. A replica now asks at a tick only if its link has room to spare and is not late: 1,258.
- **The node's monotonic clock would not do.** It is corrected for suspensions only every 100 ms. Each round now reads the boot clock too. An eighth of `max_stale` is kept back, as a time daemon may slow that by a tenth.
- **An empty page is `{}`**, which the libraries take for a gateway's. They always ask for a cursor for that reason, and only an owner can make one. A stale page carries `now` instead.

## Figures

From a crowded machine, with three nodes on three cores.

| | |
|---|--:|
| Median of a stale read at home, at 300 a second, with regions 25 ms apart (`waybill bench --reads 1 --max-stale 10s`) | 0.5 ms |
| A node's first stale reads ever, of idle shards, by `curl` | 1 to 3 ms |
| Processor time of an idle node with 2,000 replicas, without proofs and with them | 1.9%, 2.3% of a core |

## The checks

A third of the simulator's seeds, in every family, have a reader that notes what clients know, and reaches a node exactly `max_stale` later by true time (`sim/stale.go`).
Seven planted bugs are caught: a proof that is dated by its answer, not confirmed, not applied, from an earlier run, blind to a suspension, or from an earlier generation; and a read that ignores deadlines.
The load's ledger keeps no past, so it plays the same trick. The audit moves a stale read's sending back by its `max_stale`.
