# recover-revives-unlisted-shards

**State.** Fixed.

**Found by** an independent test of the operator's tools.

**How it showed.** `shard recover --accept-loss` listed one shard, and waited for its fence. Two other nodes then restarted without their volumes, which were sound. The verb revived their shard too, from a replica that was behind, and said nothing of it. An acknowledged write was gone.

**Cause.** The verb printed one look at the losses, and revived whatever each later look found.

**Fix.** It is given what it has listed (`backup/consent.go`). It revives nothing while another shard is lost, a listed one has a worse survivor, or one that it has revived is lost again, and fails if that lasts 4 s.
It does not go on with the listed ones meanwhile, as each revival gives up all disks that are away.
The other verbs with `--accept-loss` are sound in this: `node do-without` keeps to the nodes that it is given, `changes` names each shard, and `salvage` acts once.

**Cost.** The operator must run it again after a second loss.

**Test.** `TestRecoveryGivesUpNoMoreThanItListed` and `TestRecoveryRevivesAShardOnce` in `backup`.
