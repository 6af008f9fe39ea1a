package recycle

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBuffersStayInsideTheMemoryThatWasGiven(t *testing.T) {
	for _, length := range []int{0, 1, 511, 1023, 1024, 1025, 3000, 1 << 20, 1<<20 + 1} {
		given := make([]byte, length+1)
		Put(given[:length:length])
		for _, asked := range []int{length / 2, length, length + 1} {
			buf := Get(asked)
			require.Len(t, buf, asked)
			for i := range buf[:cap(buf)] {
				buf[:cap(buf)][i] = 1
			}
		}
		require.Zero(t, given[length])
	}
}

func TestGrowKeepsTheBytesAndSeldomMoves(t *testing.T) {
	var buf []byte
	moves := 0
	for n := range 4 << largest {
		if grown := Grow(buf, 1); cap(grown) != cap(buf) {
			buf, moves = grown, moves+1
		}
		buf = append(buf, byte(n))
	}
	for n, b := range buf {
		if b != byte(n) || moves > largest+3 {
			t.Fatalf("byte %d is %d after %d moves", n, b, moves)
		}
	}
}
