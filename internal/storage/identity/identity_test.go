package identity_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/storage/identity"
)

func TestCheck(t *testing.T) {
	id := identity.New()
	require.NoError(t, id.Begin(11, 0))
	require.NoError(t, id.Begin(22, 500))
	mark := func(count, nonce, position uint64) identity.Mark {
		return identity.Mark{Disk: id.Disk, Boot: identity.Boot{Count: count, Nonce: nonce}, Position: position}
	}
	for _, c := range []struct {
		name string
		mark identity.Mark
		want error
	}{
		{"a peer that remembers nothing", identity.Mark{}, nil},
		{"an earlier disk", identity.Mark{Disk: id.Disk + 1, Boot: identity.Boot{Count: 9}}, nil},
		{"the present run", id.Mark(9000), nil},
		{"all that the last run left", mark(1, 11, 500), nil},
		{"one byte more", mark(1, 11, 501), identity.ErrStale},
		{"another run from the same copy", mark(2, 33, 0), identity.ErrStale},
		{"a later run", mark(3, 44, 0), identity.ErrStale},
	} {
		require.ErrorIs(t, id.Check(c.mark), c.want, c.name)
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
		require.NoError(t, id.Check(mark))
	}
	oldestKept := marks[1000-256]
	oldestKept.Position++
	require.ErrorIs(t, id.Check(oldestKept), identity.ErrStale)
}

func TestWhichRunsMayHaveBeenAmongCopies(t *testing.T) {
	id := identity.New()
	run := func(unproven, copied bool) {
		id.Unproven, id.InDoubt = unproven, copied
		require.NoError(t, id.Begin(1, 0))
	}
	strayed := func() [2]uint64 { return [2]uint64{id.Strayed(false), id.Strayed(true)} }
	run(false, false)
	run(false, true)
	require.Equal(t, [2]uint64{0, 0}, strayed(), "it has only just been moved")
	id.Clear()
	require.Equal(t, [2]uint64{2, 2}, strayed())
	run(true, false)
	id.Clear()
	run(false, false)
	require.Equal(t, [2]uint64{3, 2}, strayed(), "a reboot is passed over if most peers believe the node")
	run(false, true)
	require.Equal(t, [2]uint64{3, 3}, strayed(), "unless the disk is suspect")
}
