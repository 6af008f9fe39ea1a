package sim

func init() { plantedBugs = append(plantedBugs, plantedReadBugs...) }

var plantedReadBugs = []plantedBug{
	{
		name: "store-looks-only-in-an-ids-own-time", breaks: TrueStore, seeds: RealStoreSeeds,
		file: "storage/store/find.go",
		old:  "return s.lowest > seq && s.old == nil", new: "return false",
	},
	{
		name: "store-takes-an-unloaded-filter-for-empty", breaks: TrueStore, seeds: RealStoreSeeds,
		file: "storage/table/table.go",
		old:  "return f == nil || f.admits(hash)", new: "return f != nil && f.admits(hash)",
	},
}
