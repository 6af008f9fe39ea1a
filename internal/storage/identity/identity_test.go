package identity_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/storage/identity"
)

func TestLacks(t *testing.T) {
	id := identity.New()
	require.NoError(t, id.Begin(11, 0))
	require.NoError(t, id.Begin(22, 500))
	mark := func(count, nonce, position uint64) identity.Mark {
		return identity.Mark{Disk: id.Disk, Boot: identity.Boot{Count: count, Nonce: nonce}, Position: position}
	}
	for _, c := range []struct {
		name string
		mark identity.Mark
		want bool
	}{
		{"a peer that remembers nothing", identity.Mark{}, false},
		{"an earlier disk", identity.Mark{Disk: id.Disk + 1, Boot: identity.Boot{Count: 9}}, false},
		{"the present run", id.Mark(9000), false},
		{"all that the last run left", mark(1, 11, 500), false},
		{"one byte more", mark(1, 11, 501), true},
		{"another run from the same copy", mark(2, 33, 0), true},
		{"a later run", mark(3, 44, 0), true},
	} {
		require.Equal(t, c.want, id.Lacks(c.mark), c.name)
	}
}

func TestLogShorterThanAtTheLastStartIsStale(t *testing.T) {
	id := identity.New()
	require.NoError(t, id.Begin(1, 500))
	require.ErrorIs(t, id.Begin(2, 499), identity.ErrStale)
	require.NoError(t, id.Begin(2, 500))
}

func TestHistoryIsBounded(t *testing.T) {
	id := identity.New()
	var marks []identity.Mark
	for run := range uint64(1000) {
		require.NoError(t, id.Begin(run, 10*run))
		marks = append(marks, id.Mark(10*run+10))
	}
	require.Len(t, id.Runs, 256)
	for _, mark := range marks {
		require.False(t, id.Lacks(mark))
	}
	oldestKept := marks[1000-256]
	oldestKept.Position++
	require.True(t, id.Lacks(oldestKept))
}
