# slow-region-keeps-its-shards

**State.** Fixed, from format 8 on.

**Found by** an independent test of the core.

**How it showed.** Four nodes are in the zones a, b, c and c. Over 10 s the link to c comes to queue for 1.2 s each way. Its nodes kept their shards, though each had a sound majority in a and b.
Half of all shards then answered nothing there, as a forwarded call takes two round trips of that link. Two regions of two nodes showed the same.

**Cause.** Lateness was judged by [most of a node's links](slow-link.md). Here most of every node's are late, so nobody was to blame, and leases grew.
They used to lapse at about this delay, which hid the gap until [jams stopped costing leases](full-links-cost-leases.md).

**Fix.** Each shard goes by its own members' links. A link is *clogged* once its round trips have been 1 s late for 1.5 s, and until they are [under 0.25 s late](slightly-late-majority-is-not-sound.md).
A node that has one lists its clogged and its sound links in each heartbeat (`liveness/reach.go`). A member is *stranded* if it has a majority only by clogged links, while another has one by sound links (`shard/preference.go`).
It then counts as slow in that shard: it steps down, campaigns last, and gets the shard back when the link heals.
In a jam of all links no node lists any as sound, however old its word, so no owner changes.

The slow region's own clients must then be forwarded over that link, and waited for 6 to over 15 s. Its window allowed for a [detour](late-node.md) of only 0.75 s each way, so it stayed at its least, which heartbeats fill.
That is now 1.5 s, and they are answered in 2 to 4 s, with an occasional `UNKNOWN`. Merely to stop closing the window at the old bound was worse: nothing was answered.
From about 2 s each way no forwarded call can be answered in time, and those clients must use another region's nodes.

**What was rejected.** To weigh a node's links by the shards that they carry: with two equal regions every node is stranded in some shards, and the best owner of others.
To undo the rule for jams: the bug showed without it too, at 1 s each way.

**Cost.** One election for each such shard, and up to two bytes for each watched peer in a heartbeat while a link is clogged. `status` does not say why those shards have moved.

**Test.** `TestAnOwnerBehindCloggedLinksGivesWayToASoundMajority` in the simulator. `TestAnOwnerBehindCloggedLinksStaysIfNoneWouldDoBetter` guards the other side, and `TestALongDetourLeavesRoom` the window.
