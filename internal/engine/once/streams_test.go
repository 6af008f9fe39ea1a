package once

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

const someDay, oneDay = 1_800_000_000_000_000, 86_400_000_000

func rowOf(name, stream int, lowest, highest uint64) Row {
	return Row{ID: StreamID(name*StreamBuckets)<<32 | StreamID(stream), Lowest: lowest, Highest: highest}
}

func stored(t *testing.T, b Bucket) Bucket {
	read, err := ReadBucket(b.Compact().Head())
	require.NoError(t, err)
	require.LessOrEqual(t, len(read), bucketRows)
	return read
}

func TestAFullBucketNeverUnderstatesAStream(t *testing.T) {
	for _, names := range []int{1, 40, bucketRows - 1, 3 * bucketRows} {
		t.Run(fmt.Sprint(names, " names"), func(t *testing.T) {
			dice := rand.New(rand.NewPCG(uint64(names), 1))
			var b Bucket
			highest := map[StreamID]uint64{}
			for round := range uint64(12) {
				for range 700 {
					seq := someDay + round*oneDay + dice.Uint64N(3*oneDay)
					row := rowOf(1+dice.IntN(names), 1+dice.IntN(3000), seq, seq)
					b, highest[row.ID] = append(b, row), max(highest[row.ID], seq)
				}
				b = stored(t, b)
			}
			for id, seq := range highest {
				own, folded := b.Find(id)
				require.GreaterOrEqual(t, max(own.Highest, folded), seq)
				require.LessOrEqual(t, own.Highest, seq)
			}
		})
	}
}

// A bucket has its share of 300,000 devices, and a hub server that restarts all the time.
func TestAYearOfDailyOpeningsFitsAndSparesADeviceThatIsAway(t *testing.T) {
	const devices, hub, away = 300_000 / StreamBuckets, 1000, 1001
	b := Bucket{rowOf(away, 1, someDay, someDay+5)}
	for day := 1; day <= 365; day++ {
		morning := someDay + uint64(day)*oneDay
		for device := 1; device <= devices; device++ {
			b = append(b, rowOf(device, day, morning, morning+oneDay/3))
		}
		for restart := range 100 {
			b = append(b, rowOf(hub, 100*day+restart, morning, morning+oneDay/2))
		}
		b = stored(t, b)
	}
	require.LessOrEqual(t, len(b.Head()), 22*bucketRows+1)

	own, folded := b.Find(rowOf(away, 1, 0, 0).ID)
	require.Equal(t, rowOf(away, 1, someDay, someDay+5), own)
	require.Zero(t, folded)
	for device := 1; device <= devices; device++ {
		own, folded := b.Find(rowOf(device, 361, 0, 0).ID)
		require.Greater(t, own.Lowest, folded, "each device has its last five streams")
	}
}
