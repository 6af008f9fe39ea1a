# The request id

A shard must tell a new write from a retry, and a retry from one so old that its record is gone. We weighed random ids, Raft's sessions, RIFL's leases,
and an id that holds the time of its first send. We chose the time: an old retry then shows its own age, and no client has to register.
What decided it was a count: sessions would number about 103 million at Parcelwise's load, and up to 45% of writes would have to open one first.

## The problem

An id must let a shard do three things: recognise a retry, keep a client's writes in
order, and reject a retry so old that its record may be gone. The third is where other
stores fail. NATS, DynamoDB and Stripe apply such a retry again, and Kafka takes any
sequence number from a producer that it has forgotten. In each, a missing record means
both "new" and "forgotten".

## Options

These were weighed by arithmetic at Parcelwise's load (250,000 writes a second, 60,900
clients, 2,000 shards, 15 minutes). Only the last was built.

| Id | How an old retry is known | Why not |
|---|---|---|
| A random UUID | It isn't. | Breaks the fifth promise, and gives no order. |
| A session for each client and shard, with a counter (Raft dissertation, 6.3) | The session has expired. | A session must be registered through the log first. A client makes 3,700 writes a window on average, over 2,000 shards: about 103 million live sessions, and up to 45% of writes would have to open one first. |
| A lease from a coordinator, with a counter (RIFL) | The lease has expired, or the id is below the client's acknowledged mark. | The coordinator is on the path of each new client and of each doubtful lease. RIFL runs an unseen lower id as new, so it gives no order. |
| A name and the time of the first send | The time is below the shard's horizon. | Chosen. |

## The choice

The id is `(client, seq)`, and `seq` is cluster time in microseconds at the first send.

- It carries its own age, and no retry can refresh that.
- Nobody registers, so a client that vanishes leaves only records that age out.
- Rejecting an id and dropping its record compare `seq` with the same replicated horizon.
  A wrong clock can change how long the window is. It cannot apply a write twice.
- Times have gaps, so a shard cannot see that a write is missing. A write therefore names
  its predecessor in `after`, and an earlier write that comes too late is refused for good.

The price is that clients need cluster time. Every answer carries it.

## What building it showed

- **The owner needs no records in memory, only each client's latest `seq`.** The first plan
  kept recent records. But a first attempt only has to learn that the client's latest is
  lower, and a retry can afford the store. So memory can only ever say "new", and every
  "duplicate" or "superseded" is read from applied state. The rule that a final answer
  rests on committed state then holds by construction (`recall` in `internal/engine/owner/write.go`).
- **Keying that memory by a 64-bit hash of the name looked safe, and is not.** A collision
  only sends a retry to the disk, but it would also make a missing predecessor look
  settled. The key is 128 bits, seeded by each process.
- **A read of the store need not be redone whenever the client gains a record.** That
  record would be in memory. It is redone only if memory was swept meanwhile
  (`TestSlowDiskReadMissesNoRecord`).
- An id reused with a key of another shard cannot be noticed, as shards share nothing.

## Two prices of a time that we kept

The first of these [has since been mended](client-bugs.md#a-client-stalled-when-cluster-time-stepped-back).

**A client stalls if cluster time steps back under it** by more than the grace. That takes wrong clocks on several machines that start together. Each new
`seq` must pass the last, so all get `CLOCK_AHEAD`. We weighed two cures, and built neither.

- A lower `seq`, or a new identity, lets new writes overtake the unanswered ones. Those can't be cancelled first: a cancel of a future id is refused too.
- A lower `seq` only on shards with no unanswered write keeps the order. But the client would pass through times that it has used already, so it would
  have to remember those, or risk a new write being taken for a retry. That is a risk of a wrong answer, to shorten a rare wait.

**A start of all nodes on fast clocks expires ids early.** The logged time bounds the new time from below only. We could resume from it and not count the outage,
or count a window of it at most. Then every real outage would keep ids and records past their promised end, and cluster time would lag for a hundred times
as long as the outage. A disk cannot tell the two apart, so [operators are told](../docs/operators/settings.md#clocks) to set clocks first. Since 1.0.0 [the outage counts, but expires no id at once](wrong-clocks.md#time-that-nobody-witnessed).
