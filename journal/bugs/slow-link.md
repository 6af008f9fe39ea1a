# slow-link

**State.** Fixed, from format 4 on.

**Found by** an independent test of links, after 1.0.0.

**How it showed.** For 25 s, one node of five can receive only 2 Mbit/s, through a queue of 400 ms. The other four are sound, and could
carry all the load. It kept its leases and its shards, and writes to those waited for as long as the link was slow. A sound node called itself slow instead.

**Cause.** A node judged its links by how long its own entries waited for room on the worst of them. A thin way in gives it no such wait. Its peers
have one, so they blamed themselves, and as they then looked slow too, nobody was an outlier. [late-node](late-node.md) had the same judge.

**Fix.** A link is judged by what both its ends see: how much longer than usual even its quickest round trips take (`liveness/lateness.go`).
A full link shows that way too, as its window keeps about 0.1 s queued. A node tells its peers how late *most* of its links are, so one bad link counts against neither end.
If that is over 50 ms, and four times what most peers say, for 1.5 s, it gives its shards away (`liveness/remote.go`). Their word must be from well after its own links became late, as it comes by them.
Three more things were needed:

- Its clients stayed, and waited for its links. It now answers `NO_OWNER` to all that it would forward for 4 s, and then to what its links have no room for.
  While they are 0.3 s late it goes on refusing everything, but [only now and then](late-node-refuses-a-lone-client.md), as a client may know of no other node.
- Transfers over its links took up to 6 s, or never began, as it fed only the follower that it needed. It now steps down and says so, and the others hold an election, as after a crash.
- With all links thin, sound nodes gave way, in 1.0.0 too. The peers' late links now count as part of what they would take, and lengthen the lease.
  A node that gathers its rounds in an overload no longer takes that wait for its disk's.

The test's longest wait is now 2 to 4.5 s, where a clean cut costs about 1. Most of the difference is the wait for evidence.

**What did not work.** Judging by the wait for room, at the sender: the owner of a hot shard then looks like a node with bad links.
The new sign has that doubt too, and nothing but a try ends it. So a node that does more than its peers needs 4.5 s of evidence, and takes its shards back if their links then fill.

**Cost.** Heartbeats have one more note while links are late. Until `finalize` they can't, and links are judged as in 1.0.0.
A node whose route has grown 50 ms longer owns nothing for as long as that lasts,.
One whose links are sound only without load tries again every 2 minutes, or more seldom, and each try makes writes wait for a few seconds.
While most links are late, a paused node is noticed up to twice as late. A node that can receive almost nothing hears its peers' word late. They take its shards within 2 s, but its own clients may wait for 5.
What is left is in [full-links-cost-leases](full-links-cost-leases.md).

**Test.** `TestANodeWithBadLinksGivesItsShardsAway` and `TestNoSoundNodeGivesWayForThinLinks` in the simulator, and `liveness/remote_test.go`.
