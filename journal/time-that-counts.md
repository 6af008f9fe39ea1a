# Time that counts towards a deadline

**The problem.** A shard's odometer counted whenever half of the nodes ran. So [a restore](bugs/restore-uses-up-the-time-to-live.md) and [a late commit](bugs/deadline-counts-from-the-decision.md) used up the lives of records that no client could reach.

**The choice.** The odometer counts from a moment that the owner keeps, and passes to its heirs. The owner moves that moment on over time that must not count (`owner/odometer.go`). The next entry then skips that time as it would an outage, so no format changes, and older followers need no change.

| Option | Verdict |
|---|---|
| Skip the time before the fence in `once.Advance` | Rejected. A shard is also closed while it has too few voters, or its cluster is retired, and the entry's times show neither. |
| Hold expiries until every source has delivered the cut's follow-ups | Not built. A target would need the word of all shards, and one dead shard would stop all erasures. Four more seconds cover the usual case. |
| Stand still while any entry with a deadline has waited for over a second | Rejected by reasoning. On disks that always take 1.5 s, some entry always has, so nothing would ever expire. |
| Leave out only each pause between commits | The first fix. It missed a queue that moves steadily. |
| Let the odometer get no further than a second beyond the oldest such entry | Chosen. It covers pauses and queues alike, and each commit lets the odometer go on, so records still expire. |
| Add the queue's present length to each new deadline | Not built. It would spare the other records in a long overload, but it is a guess, so the rule above is needed anyway. |
| Log a later deadline for the one record once its write has committed | Not built. It is exact, but it needs a write that no client has made, which consumers of changes would have to learn of. |
| Let any heir count from its own commit of an inherited entry, if it got that over 4 s ago | Tried, and wrong. An heir can't tell whether the old owner had committed the entry. A laggard lost 4.3 s and a follower that was cut off 9 s, although only a minority had failed, and two stories caught that. |
| The same, but a replica tells an age only once it knows of the commit, and the heir takes that as proof | Chosen. Heartbeats and votes already carry ages, so both stories pass. If no voter knows, nothing tells a committed entry from a waiting one, and late is the safe side. |

**Why no test saw it.** The simulator demanded the bug: its check of the odometer's pace held for any steady owner, closed or not, and it counted a life from when the write was sent.
That check now [leaves out](bugs/deadline-counts-from-the-decision.md) the time for which a shard is closed, 4 s afterwards, and what a write with a deadline waits beyond a second. A new check demands that the odometer stands while the shard is closed.
