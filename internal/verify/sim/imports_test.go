package sim

import "testing"

const importSeeds = ImportSeeds + InNewestFormat

func TestImportSeeds(t *testing.T) {
	checkSeeds(t, importSeeds, defaultSeeds/3).checkReached(t, seedsToReachAll/3, ImportMarks...)
	checkSeeds(t, ImportSeeds+Upgrading, defaultSeeds/15)
}

// Few seeds have both limits that are tight enough and importers that are many enough.
func TestImportSeedsThatOnceFailed(t *testing.T) {
	// In this one, an owner opened an entry before it had a piece's head, and then had no room for the piece.
	checkSeeds(t, importSeeds+199, 1)
	// In these, importers filled the queue for admission, or were ahead of a write in it until the write's id had expired.
	checkSeeds(t, importSeeds+604, 1)
	checkSeeds(t, importSeeds+725, 1)
	checkSeeds(t, importSeeds+1619, 1)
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
