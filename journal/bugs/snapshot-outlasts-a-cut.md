# snapshot-outlasts-a-cut

**State.** Open.

**Found by** an independent test of links, after 1.0.0.

**How it showed.** n2 is dead, and n3 is back after a long absence, so the shards need n1's snapshots for their majority. The network
drops all packets between the nodes for 15 s, and heals. Links have a watchdog and are back at once, but snapshots'
connections have none. They wait for TCP's next retransmission, or for their limit of 30 s, and hold all the places for snapshots meanwhile.
So writes wait for over 10 s after the majority has returned.
CONTROL=1 makes the same cut, but before n3 starts, so that no snapshot is under way.

**Cause**, by the lines of 1.0.0. internal/transport/peer/stream.go:18. Links have a watchdog because "TCP would retransmit ever more rarely" (watchdog.go); streams have
only the 30 s idle limit. So they sleep until TCP's next retransmission (about 27 s after the cut began). internal/node/snapshot.go:77: meanwhile they hold
all 8 urgent places, and nothing cancels them when contact is lost or their leader steps down, so the new term's snapshots of ALL shards queue behind them.
With fewer than 8 stuck, the shards get by through a new election (0 of 8 such runs were late).

**Fix.** None has been tried yet.

**Test.** `test/known/snapshot-outlasts-a-cut`, which is expected to fail.
