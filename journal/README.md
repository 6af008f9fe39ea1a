# The journal

One page for each design decision: the problem, the options with their figures, the choice, and what failed.
A page tells how things stood when it was written. The [docs](../docs) say what is true today.

| Exactly once | |
|---|---|
| [The request id](request-id.md) | Why `seq` is a time |
| [Completion records](completion-records.md) | Keeping them for the whole window, and what that costs |
| [Retention](retention.md) | The log erases, and the store purges |

| A node | |
|---|---|
| [The shared log](shared-log.md) | One sync for all shards |
| [The store](store.md) | Buffered, sorted and packed |
| [Heads](heads.md) | Packed, and merged in tiers |
| [Memory](memory.md) | Waiting for it, and keeping to a budget |
| [Effects or commands](effects-or-commands.md) | What an entry holds |
| [Links between nodes](peer-links.md) | Telling a death from a cut |
| [Steady replicas](steady-replicas.md) | Raft's ordinary case, without the library |
| [Speed](speed.md) | Each bottleneck in turn |
| [A hot shard](hot-shard.md) | Why the others waited: fresh pages, a checkpoint, and pacing |

| The cluster | |
|---|---|
| [Leases](leases.md) | How long, and what deposes a live owner |
| [Elections](elections.md) | Keeping two replicas from standing at once |
| [Full links and short processors](full-links.md) | Overload with no replica to spare |
| [The longest waits](waits.md) | Five that missed their limits, and why |
| [Coming out of an outage](outages.md) | Why the oldest writes came last |
| [What a cluster spends as it comes back](coming-back.md) | Fresh memory, pings, and followers that answer late |
| [When a page of memory stops a node](slow-pages.md) | Huge pages on a host that is short of memory |
| [When all disks are slow](slow-disks.md) | Leases that ended in vain, and a hand-over that failed for ever |
| [Working off a backlog](backlog.md) | One cold node did it all, and how an empty disk fills sooner |
| [Retry storms](storms.md) | Parking, merging and one forward |
| [Overload that feeds itself](overload.md) | Four costs that grew with the wait, and hanging up on copies |
| [Old and empty disks](old-disks.md) | Four layers, and the case that is left |
| [The catalog](catalog.md) | Using etcd, and keeping it from mattering |
| [Placement](placement.md) | Where replicas go |
| [Security](security.md) | TLS, tokens and strangers |
| [The console](console.md) | Its figures, and the static program |

| Clients | |
|---|---|
| [The client protocol](client-protocol.md) | What a message costs |
| [The library's retries](client-retries.md) | When to resend |
| [gRPC](grpc.md) | A second protocol on the same port |
| [The outbox](outbox.md) | When a queued write gets its id |

| Proof and measurement | |
|---|---|
| [The simulator](simulator.md) | What it takes as the truth |
| [Bugs found](bugs.md) | Each as it showed, and what mended it |
| [The auditor](auditor.md) | Judging a run from outside |
| [Faults in drills](drill-faults.md) | Making them with no hook in the program |
| [The load generator](load-generator.md) | Checking every answer without keeping it |
| [The fleet](fleet.md) | What only scale showed |
| [Comparing with peers](comparing-with-peers.md) | Each at its best |
