package cluster

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWhenALineageEndedIsKnownAcrossRestores(t *testing.T) {
	name := func(id string, recovery uint64) LineageName { return LineageName{digestOf(id), recovery} }
	// The first recovery of a is from before format 10. Its second and third are of shard 0, and b's is of shard 1.
	a := &Map{ID: "a", Generations: []uint64{3, 1}, Recoveries: []Recovery{{1, 1, 0}, {2, 2, 200}, {3, 3, 300}}}
	b := &Map{
		ID: "b", Generations: []uint64{4, 5}, Recoveries: []Recovery{{4, 4, 0}, {5, 5, 500}},
		Restore: &Restore{Source: "a", First: 4, Last: 4, Fence: 400, Past: a.Past()},
	}
	ofOldBackup := *b
	ofOldBackup.Restore = &Restore{Source: "a", First: 4, Last: 4, Fence: 400}
	const never, unknown = math.MaxUint64, 0
	for about, c := range map[string]struct {
		layout  *Map
		lineage LineageName
		want    [2]uint64
	}{
		"an undated recovery ended it":    {b, name("a", 0), [2]uint64{unknown, unknown}},
		"a recovery of the source did":    {b, name("a", 1), [2]uint64{190, 190}},
		"that recovery is not a later":    {b, name("a", 2), [2]uint64{never, 290}},
		"the restore did":                 {b, name("a", 3), [2]uint64{never, 400}},
		"it began after the backup":       {b, name("a", 9), [2]uint64{never, 400}},
		"it is of another restore":        {b, name("c", 9), [2]uint64{never, 400}},
		"the last recovery did":           {b, name("b", 4), [2]uint64{never, never}},
		"the map lacks its recovery":      {b, name("b", 9), [2]uint64{unknown, unknown}},
		"it is of an unrelated cluster":   {b, name("x", 0), [2]uint64{unknown, unknown}},
		"the backup told nothing of that": {&ofOldBackup, name("a", 3), [2]uint64{unknown, unknown}},
	} {
		past := c.layout.Past()
		require.Equal(t, c.want, [2]uint64{past.LowestBetween(c.lineage, 0, 10), past.LowestBetween(c.lineage, 1, 10)}, about)
	}
}
