package sim

import "testing"

const importSeeds = ImportSeeds + InNewestFormat

func TestImportSeeds(t *testing.T) {
	checkSeeds(t, importSeeds, defaultSeeds/3).checkReached(t, seedsToReachAll/3, ImportMarks...)
	checkSeeds(t, ImportSeeds+Upgrading, defaultSeeds/15)
}

func init() {
	plantedBugs = append(plantedBugs, []plantedBug{
		{
			name: "import-mark-is-not-read", breaks: NothingLost, seeds: importSeeds,
			file: "engine/owner/import.go",
			old:  "err != nil || len(head) == 0 {", new: "err != nil || len(head) >= 0 {",
		},
		{
			name: "import-answered-before-commit", breaks: NothingLost, seeds: importSeeds,
			file: "engine/owner/import.go",
			old:  "o.replyOnCommit(t,", new: "o.reply(t,",
		},
		{
			name: "import-adds-to-any-unfinished-history", breaks: ImportedOnce, seeds: importSeeds,
			file: "model/record/import.go",
			old:  "f.notes.importing == h.Digest", new: "f.notes.importing != 0",
		},
	}...)
}
