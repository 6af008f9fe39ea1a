# salvage-replaces-newer-data

**State.** Fixed.

**Found by** an independent test of the operator's tools.

**How it showed.** n1 set its data aside and was refilled. The folder stayed, because a dead node kept another shard short of a replica. Later n2 and n3 lost their disks,
and the operator followed the manual: salvage, then recover. The salvage asked nothing, the recovery revived the shard from the old folder, and the total was 1 of 40,001.
Once the shards were whole, n1 deleted the data that had the rest.

**Cause.** `salvage` never looked at the data that it displaced, and made an ordinary set-aside folder of it.

**Fix.** It refuses if the present store has any replica (`node/displaced.go`). With `--replace-newer` it goes on, and marks the displaced data so that only an operator deletes it.
It does the same for a present store that is too damaged to open.

**Other ways.** To compare the two stores' summaries would refuse less often, but a summary is only as of the last checkpoint, and a replica that came later is nearly always the newer.
To bring back only the replicas that the node lacks would be best, but all of a node's replicas are bound to one disk's identity.
`--accept-loss` does not pass the refusal: a damaged log demands that flag anyway, and it also ends a later wait.

**Cost.** A node that has been refilled with some shards needs the flag to be salvaged for others, and the operator must delete one folder afterwards.

**Test.** `TestSalvageLeavesNewerReplicasInPlace` and `TestReplicasThatASalvageDisplacesAreKept` in `test`. The two earlier tests of a needless salvage always had a newer replica on another node.
