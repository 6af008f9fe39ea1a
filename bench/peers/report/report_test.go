package report

import (
	"math"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var (
	systems = []string{"nats", "etcd"}
	trials  = []Trial{
		{"nats", 500, 499, 1, 5.5, 9, 80, 100, Passed},
		{"nats", 1000, 998, 2, 20.5, 120, 70, 100, Passed},
		{"nats", 2000, 1500, 900, math.Inf(1), math.Inf(1), 70, 100, Slow},
		{"etcd", 500, 499, 1, 5, 9, 80, 100, Passed},
		{"etcd", 600, 599, 1, 5, 9, 80, 100, Wrong},
	}
)

func TestJSONHasTheBestPassUnlessAnAnswerWasWrong(t *testing.T) {
	assert.Equal(t, `{"nats":{"writes_per_s":998,"p99_ms":20.5},"etcd":{"writes_per_s":0,"p99_ms":null}}`, JSON(trials, systems))
}

func TestPastedOutputCanBePlotted(t *testing.T) {
	pasted := Parse("  600 offered, 599 applied\n" + Table(trials) + JSON(trials, systems))
	require.Equal(t, trials, pasted)
	require.NoError(t, Plot(pasted, systems, filepath.Join(t.TempDir(), "plot.svg")))
}

func TestTheTableOfAWholeRunIsShort(t *testing.T) {
	widest := Trial{"postgres", 999_999, 999_999, 12_000, 12_000, 12_000, 9999, 99_999, Failed}
	assert.Less(t, len(Table(slices.Repeat([]Trial{widest}, 4*7))), 1700)
}
