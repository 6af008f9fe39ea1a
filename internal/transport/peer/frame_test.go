package peer

import (
	"bufio"
	"bytes"
	"slices"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"
)

func framed(packets ...[]byte) []byte {
	var data bytes.Buffer
	out := bufio.NewWriter(&data)
	for _, packet := range packets {
		writeFrame(out, packet)
	}
	out.Flush()
	return data.Bytes()
}

func readFrames(data []byte) (packets [][]byte, err error) {
	frames := frameReader{in: &elasticReader{source: iotest.HalfReader(bytes.NewReader(data))}}
	for {
		packet, err := frames.next()
		if err != nil {
			return packets, err
		}
		packets = append(packets, packet)
	}
}

func TestEveryFlippedBitIsCaught(t *testing.T) {
	whole := framed([]byte("delivered"))
	for bit := range 8 * len(whole) {
		data := slices.Clone(whole)
		data[bit/8] ^= 1 << (bit % 8)
		packets, err := readFrames(data)
		require.Empty(t, packets)
		require.ErrorIs(t, err, errBadFrame)
	}
}

// FuzzFrameReader requires that only what a writer could have sent is read,
// and that all it sends is.
func FuzzFrameReader(f *testing.F) {
	f.Add(framed([]byte("one"), nil, make([]byte, 3*smallBuffer)))
	f.Add(appendFrameHeader(nil, MaxPacket+1, 0))
	f.Add(appendFrameHeader(framed([]byte("last")), goodbye, 0))
	f.Fuzz(func(t *testing.T, data []byte) {
		packets, _ := readFrames(data)
		require.True(t, bytes.HasPrefix(data, framed(packets...)))

		parts := bytes.SplitAfter(append(data, 0), []byte{1})
		packets, _ = readFrames(framed(parts...))
		require.Equal(t, parts, packets)
	})
}
