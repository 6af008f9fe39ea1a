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
