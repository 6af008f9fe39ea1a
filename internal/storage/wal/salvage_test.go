package wal

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSalvageGivesAPrefixAndSaysIfItIsAll(t *testing.T) {
	s := makeSample(t)
	const skipped = 5 * recordsPerBatch
	from, want := s.records[skipped-1].end(), s.records[skipped:]
	salvage := func(c Config) (whole bool, count int) {
		before, got := readFiles(t, c), []written{}
		whole, err := Salvage(c, from, func(position uint64, record []byte) error {
			got = append(got, written{position, string(record)})
			return nil
		})
		require.NoError(t, err)
		require.Equal(t, want[:len(got)], got)
		require.True(t, !whole || len(got) == len(want))
		require.Equal(t, before, readFiles(t, c))
		return whole, len(got)
	}
	whole, _ := salvage(s.with(t, "", nil))
	require.True(t, whole)

	passedOver, cut := 0, 0
	for name, data := range s.files {
		salvage(s.with(t, name, nil))
		for at := 0; at < min(len(data), 4*SectorSize); at += 13 {
			salvage(s.with(t, name, data[:at]))
			flipped := slices.Clone(data)
			flipped[at] ^= 1
			if whole, count := salvage(s.with(t, name, flipped)); !whole && count > 0 {
				cut++
			}
		}
		// Damage before from costs nothing, though Open can't get past it in the same segment.
		if at := bytes.Index(data, []byte(s.records[skipped-3].data[:8])); at >= 0 {
			flipped := slices.Clone(data)
			flipped[at] ^= 1
			_, _, err := reopen(s.with(t, name, flipped), from)
			require.ErrorIs(t, err, ErrDamaged)
			whole, _ := salvage(s.with(t, name, flipped))
			require.True(t, whole)
			passedOver++
		}
	}
	require.Positive(t, passedOver)
	require.Positive(t, cut)
}
