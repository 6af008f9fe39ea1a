# lost-nodes-started-on-fast-clocks

**State.** Open, for ids without a lineage. It is what is left of [recovery-on-mended-clocks](recovery-on-mended-clocks.md).

**Verdict** of [the independent check](../proofs.md). The two histories hold in any format, since the survivor hears nothing after noon.
The lost nodes could refuse to let their time jump at a start until all nodes agree. But a start on fast clocks looks like the end of an outage to them.
After any real outage with one dead node, their time would then stay behind, and they would refuse every id from a right clock.

**Found by** reading.

**How it shows.** While a survivor's process is down, or after a backup's last cut, the other nodes all start again on fast clocks. They refuse a write, and are lost. After the recovery or the restore, a late copy applies once the time has reached its `seq`.
Clocks that are set ahead under the running nodes do the same, by a hundredth of the time for which those run on.

**Cause.** [The gap is measured](../measured-fences.md), but the lost time jumped within it. Nothing that is left differs from a history in which it did not.

**Options.** Only to hold all ids without a lineage after every disaster would close it. That page says why we don't. `--was-ahead` covers it, if the operator knows.

**A second look,** by reasoning alone, confirms that. The survivor stops at noon, the recovery is at 12:10, and at 13:00 an id of 13:00 arrives. In one history the lost nodes had started an hour fast, and refused it.
In the other their clocks were right, and it is new. The survivor's disk, its clocks and the request are the same, and the second must apply.

**The lost nodes can't help either.** [One proof](../measured-fences.md#one-proof-for-all-four) covers what both sides could do, for this bug and its three relatives.
But it needs their machines to have rebooted. If only their processes restart, as in the script, [a fix may exist](../measured-fences.md#a-second-readers-check).

**Test.** `test/known/lost-nodes-started-on-fast-clocks` is expected to fail.
