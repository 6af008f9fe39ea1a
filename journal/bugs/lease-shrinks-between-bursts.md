# lease-shrinks-between-bursts

**State.** Fixed.

**Found by** `TestNoOwnerChangesHoweverThinTheLinks`, when a change to strong reads dealt its one seed new luck. Without that change, 2 of 24 seeds of the same scenario failed.

**How it showed.** Each link carried 30% of what the load needs. After 20 s of that, a node lost all its leases for a moment, and 7 shards changed their owners.

**Cause.** The lease is four times what trips have lately taken, and "lately" was under a second. A full link's trips are long in bursts, which come seconds apart. So the lease had shrunk again by the next burst,
and it went on shrinking during it, as no trip ended.

**Fix.** While most of a node's links are [over 0.1 s late](slow-lease.md), its lease shortens by at most a tenth of the time that passes (`liveness/pace.go`). Once they are sound, it is as short as before at once.

**Cost.** While links stay late, a node that fails within half a minute of a burst is left after up to 4 s.

**What is left.** Of 72 seeds, one still changes owners, for [another reason](full-links-cost-leases.md): one node's links stay four times as late as its peers' for two seconds, so it gives shards away.

**Test.** `TestALateLinkKeepsContactThroughASecondBurst` in `liveness`.
