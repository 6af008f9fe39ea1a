package sim

func init() {
	plantedBugs = append(plantedBugs, []plantedBug{
		{
			name: "long-log-stays-behind-in-a-move", breaks: WholeLog, script: "TestLongLogOutlastsAllItsDisks",
			file: "engine/core/longlog.go",
			old:  "= both.Staged, both.log", new: "= both.Staged, nil",
		},
		{
			name: "long-log-follows-the-store", breaks: WholeLog,
			file: "engine/core/checkpoint.go",
			old:  "checkpoint.Beside = c.long.BeginCheckpoint()\n\tfinish := c.config.Store.BeginCheckpoint(checkpoint)",
			new: "inLog, inStore := state.Checkpoint{Beside: c.long.BeginCheckpoint()}, c.config.Store.BeginCheckpoint(checkpoint)\n" +
				"finish := func() error { if err := inStore(); err != nil { return err }; return inLog.RunBeside() }",
		},
		{
			name: "long-log-forgets-a-copy-in-a-crash", breaks: WholeLog,
			file: "storage/longlog/manifest.go",
			old:  "append(m.shards, coming...)", new: "m.shards",
		},
		{
			name: "long-log-ages-by-cluster-time", breaks: WholeLog,
			file: "engine/core/longlog.go",
			old:  "c.now.Stopwatch-c.aging.stopwatch) * time.Microsecond\n\tc.aging.stopwatch = c.now.Stopwatch",
			new:  "c.now.Cluster-c.aging.stopwatch) * time.Microsecond * time.Duration(min(c.aging.stopwatch, c.now.Cluster, 1))\n\tc.aging.stopwatch = c.now.Cluster",
		},
		{
			name: "idle-node-keeps-its-long-log", breaks: WholeLog, script: "TestIdleNodesForgetOldEntries",
			file: "engine/core/checkpoint.go",
			old:  "c.round.beat && c.trimDue()", new: "false",
		},
		{
			name: "shared-log-uses-old-files-for-ever", breaks: WholeLog, script: "TestIdleNodesForgetOldEntries",
			file: "storage/wal/spare.go",
			old:  " || d.spares.isOld(s)", new: "",
		},
		{
			name: "leader-goes-back-entry-by-entry", breaks: Liveness, script: "TestFormerOwnerIsSentOnlyWhatItMissed",
			file: "engine/consensus/library.go",
			old:  "r.shortenSearch(m)", new: "",
		},
		{
			name: "member-replays-from-before-it-joined", breaks: Liveness, script: "TestRebootAfterBothPeersWereReplaced",
			file: "engine/raftlog/old.go",
			old:  "old.at.Next < old.first", new: "false",
		},
	}...)
}
