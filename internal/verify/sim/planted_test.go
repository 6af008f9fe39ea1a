package sim

import (
	"cmp"
	"encoding/json"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

// A bug is planted with the compiler's -overlay, which reads an edited copy in
// place of one file. No source file changes, so no other build can contain it.

var (
	plant = flag.Bool("planted", false, "build the simulator with each planted bug, and see it caught")
	hunt  = flag.String("hunt", "", "run seeds until one breaks this property")
)

// huntSeeds bounds the search for one planted bug.
const huntSeeds = 20_000

func TestPlantedBugs(t *testing.T) {
	for _, bug := range plantedBugs {
		t.Run(bug.name, func(t *testing.T) {
			edits := map[string]string{}
			edit(t, edits, bug.file, bug.old, bug.new)
			if bug.maskedByRestart {
				edit(t, edits, "engine/core/open.go", "s.replica.Restarted()", "")
			}
			if *plant {
				catch(t, bug, writeOverlay(t, edits))
			}
		})
	}
}

// edit adds a file's changed source to edits, under its path.
func edit(t *testing.T, edits map[string]string, file, from, to string) {
	path, err := filepath.Abs(filepath.Join("..", "..", file))
	require.NoError(t, err)
	source, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, 1, strings.Count(string(source), from), "%s must hold this once: %s", file, from)
	edits[path] = strings.Replace(string(source), from, to, 1)
}

func writeOverlay(t *testing.T, edits map[string]string) string {
	overlay := filepath.Join(t.TempDir(), "overlay.json")
	copies := map[string]string{}
	for path, source := range edits {
		copies[path] = filepath.Join(t.TempDir(), "edited.go")
		require.NoError(t, os.WriteFile(copies[path], []byte(source), 0o644))
	}
	data, err := json.Marshal(map[string]any{"Replace": copies})
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(overlay, data, 0o644))
	return overlay
}

func catch(t *testing.T, bug plantedBug, overlay string) {
	test := cmp.Or(bug.script, "TestHunt")
	command := exec.CommandContext(t.Context(), "go", "test", "-overlay", overlay, "-vet=off", "-timeout=0",
		"-run", "^"+test+"$", ".", "-hunt", string(bug.breaks))
	if bug.expiring {
		command.Args = append(command.Args, "-first", strconv.Itoa(ExpiringSeeds))
	}
	if bug.realStore {
		command.Args = append(command.Args, "-first", strconv.Itoa(RealStoreSeeds))
	}
	if bug.disaster {
		command.Args = append(command.Args, "-first", strconv.Itoa(DisasterSeeds))
	}
	if bug.tight {
		command.Args = append(command.Args, "-first", strconv.Itoa(TightSeeds))
	}
	if bug.followUps {
		command.Args = append(command.Args, "-first", strconv.Itoa(FollowUpSeeds))
	}
	if bug.recovered {
		command.Args = append(command.Args, "-first", strconv.Itoa(RecoveredFollowUpSeeds))
	}
	if bug.upgrade {
		command.Args = append(command.Args, "-first", strconv.Itoa(UpgradeSeeds))
	}
	if bug.feeds {
		command.Args = append(command.Args, "-first", strconv.Itoa(FeedSeeds))
	}
	output, _ := command.CombinedOutput() // It should fail, but only its words show why.
	caught := regexp.MustCompile(`(seed|timing) \d+: at \S+ broken: ` + regexp.QuoteMeta(string(bug.breaks)) + `.*`).Find(output)
	require.NotNil(t, caught, "the bug was not caught:\n%s", output)
	t.Logf("%s caught it: %.200s", test, caught)
}

// TestHunt runs in the build with a planted bug. It fails, and says whether that is by the right property.
func TestHunt(t *testing.T) {
	if *hunt == "" {
		t.Skip("TestPlantedBugs runs this")
	}
	var mu sync.Mutex
	var first uint64
	var failure *Failure
	others := make(map[Property]int)
	runSeeds(*firstSeed, huntSeeds, func(seed uint64, result Result) bool {
		mu.Lock()
		defer mu.Unlock()
		switch f := result.Failure; {
		case f == nil:
		case f.Property != Property(*hunt):
			others[f.Property]++
		case failure == nil || seed < first:
			first, failure = seed, f
		}
		return failure == nil
	})
	require.NotNil(t, failure, "no seed broke it; other failures: %v", others)
	t.Errorf("seed %d: %v", first, failure)
}
