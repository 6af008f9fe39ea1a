package owner

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestGrownListsAreKeptForTheNextLongBatch(t *testing.T) {
	var env Env
	fill := func(b *batch, writes int) {
		for range writes {
			b.answers, b.data = append(b.answers, answer{}), append(b.data, "a write of some length, with its answer"...)
		}
	}
	require.Zero(t, testing.AllocsPerRun(10, func() {
		short, long := env.newBatch(false), env.newBatch(true)
		fill(short, 2)
		fill(long, 100)
		env.recycle(short)
		env.recycle(long)
	}))

	// Once no shard is hot, the long ones serve as short ones, and give their memory up.
	first, second := env.newBatch(false), env.newBatch(false)
	require.Zero(t, env.spareSize)
	require.Empty(t, second.answers)
	env.recycle(first)
	env.recycle(second)
	require.Empty(t, env.spareLong)
	require.Equal(t, 2*first.memory(), env.spareSize)
}
