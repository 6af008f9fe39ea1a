package sim

func init() { plantedBugs = append(plantedBugs, plantedTrustBugs...) }

var plantedTrustBugs = []plantedBug{
	{
		name: "trust-covers-an-old-copy", breaks: SameEntries, script: "TestTrustedDiskThatShowsItIsOldStillWaits",
		file: "engine/shard/trust.go",
		old:  "id.Suspect() || id.Cut ||", new: "id.Cut ||",
	},
	{
		name: "trust-goes-by-its-own-map", breaks: SameEntries, script: "TestDiskFromATimeOfTrustIsNotTrustedLater",
		file: "engine/shard/trust.go",
		old:  "q.spoke(m) && !q.words[m.ID.Node()].TrustsDisks || ", new: "",
	},
	{
		name: "trust-begins-beside-a-doubt", breaks: SameEntries, script: "TestTrustDoesNotBeginWhileANodeIsAway",
		file: "base/cluster/trust.go",
		old:  "for _, n := range m.Nodes {", new: "for _, n := range m.Nodes[:0] {",
	},
}
