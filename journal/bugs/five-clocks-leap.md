# five-clocks-leap

**State.** Fixed.

**Found by** an independent test of the fixes for wrong clocks. 1.0.0 has it too.

**How it showed.** Five nodes of eleven leap a day ahead together, and for 0.7 s hear only each other. Half of 20 records with 12 hours to live are erased, retries get `EXPIRED`, and all nodes end a day ahead.
After the first fix, five that were cut off and slewed together, or leapt by a little at a time, still erased a record early in the simulator.

**Cause.** In a cluster of over nine, where not all hear all, `panel` in `engine/clock` takes five nodes for a majority.

**Fix.** Such a cluster calls the roll (`clock/roll.go`). Heartbeats pass on the set of nodes that have reached some time, until it holds most of all. A panel proves at most a second beyond that time.
And after a leap, peers that have lost the time bear it out only as part of a majority of all (`bearOut`).

**Cost.** In a cluster of over nine, up to 20 packets a second to each peer are longer by 18 bytes and a bit for each node id. If the roll stalls for 4 s, nodes dial others, as at a start.
While under half of its nodes are linked, such a cluster now doubts the last eighth of that time, as a small one does. Five that are cut off can still erase up to a second earlier than owners otherwise may. It needs format 4.

**Test.** `TestCutOffPanelsClocksGoWrongTogether` in `internal/verify/sim`, and `TestARollCallReachesMostOfALargeCluster` and `TestAPanelThatLeaptTogetherProvesNothing` in `internal/engine/clock`.
