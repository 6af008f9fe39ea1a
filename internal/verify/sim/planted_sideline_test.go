package sim

func init() { plantedBugs = append(plantedBugs, plantedSidelineBugs...) }

var plantedSidelineBugs = []plantedBug{
	{
		name: "sidelined-voter-is-awaited", breaks: Liveness, script: "TestRebootsNeedNoSidelinedVoter",
		file: "engine/shard/inquiry.go",
		old:  "return m.Sidelined &&", new: "return false &&",
	},
	{
		name: "sidelined-voter-is-sent-entries", breaks: SameEntries, script: "TestSidelinedVoterCommitsNothingBehindAPlayersBack",
		file: "engine/shard/sideline.go",
		old:  "\treturn sidelined\n}\n\n// canPlay", new: "\treturn nil\n}\n\n// canPlay",
	},
	{
		name: "voter-is-spared-amid-a-change", breaks: SameEntries, script: "TestPlayerThatMayHaveReinstatedAVoterSparesNobody",
		file: "engine/shard/inquiry.go",
		old:  " || w.Changing || w.Lost", new: " || w.Lost",
	},
	{
		name: "nobody-stands-in-for-a-lost-disk", breaks: Liveness, script: "TestSidelinedVoterStandsInForALostDisk",
		file: "engine/shard/sideline.go",
		old:  "w.Replica == m.ID && ", new: "",
	},
	{
		name: "nobody-stands-in-for-a-bad-block", breaks: Liveness, script: "TestSidelinedVoterStandsInForABadBlock",
		file: "engine/shard/sideline.go",
		old:  " && !w.Lost", new: "",
	},
	{
		name: "all-stand-in-for-one", breaks: OneOwner, script: "TestOnlyOneSidelinedVoterStandsInForOneLostDisk",
		file: "engine/shard/sideline.go",
		old:  "slices.Delete(sidelined, i, i+1)", new: "nil",
	},
	{
		name: "owner-alone-sidelines", breaks: Liveness, script: "TestOneCutLinkSidelinesNobody",
		file: "engine/shard/sideline.go",
		old:  " || !s.isLive(player) {", new: " || true {",
	},
	{
		name: "owner-alone-reinstates", breaks: Liveness, script: "TestVoterIsReinstatedThoughTheOwnerCannotReachIt",
		file: "engine/shard/sideline.go",
		old:  "i >= 0 && w.Away[i] == 0", new: "false",
	},
	{
		name: "leave-outlasts-the-absence", breaks: Liveness, script: "TestOperatorLetsASidelinedVoterStandInOnce",
		file: "engine/core/doubt.go",
		old:  "if slices.ContainsFunc(d.waived, c.peers.Live)", new: "if false",
	},
}
