// Package ferry carries copies between nodes: streams of any length and content, each of which ends in the receiver's verdict.
//
// A connection carries one copy after another, so a small one costs a single round trip. And a copy outlives its connection.
// The sender keeps what the receiver has not said that it has read, and after a break sends that again on a new connection.
// The code at both ends only sees a pause, so nothing is exported twice, and nothing half staged need be saved.
// A copy does not outlive either process.
package ferry

import (
	"encoding/binary"
	"io"
	"time"
)

// Each way, a connection carries frames: a kind, a number, and for data so many bytes.
const (
	// From the sender: the copy with this id begins or goes on, from the offset in the next frame.
	begin byte = iota + 1
	from
	// Without bytes, data is a sign of life.
	data
	end

	// From the receiver: it has read so many bytes. Then its verdict.
	read
	taken
	refused
)

const (
	headerSize = 1 + 8
	// Each end says something every pulse. The sender takes silence for a break, as after a cut TCP would try again ever more rarely.
	pulse, silence = time.Second, 3 * time.Second
	// window bounds what a sender keeps. It is twice what Linux lets a connection have in flight.
	window = 8 << 20
	// pieceSize bounds a frame, and what is read between two reports of it.
	pieceSize = 64 << 10
)

func appendHeader(buf []byte, kind byte, number uint64) []byte {
	return binary.LittleEndian.AppendUint64(append(buf, kind), number)
}

func readHeader(r io.Reader) (kind byte, number uint64, err error) {
	var header [headerSize]byte
	_, err = io.ReadFull(r, header[:])
	return header[0], binary.LittleEndian.Uint64(header[1:]), err
}

// nudge wakes whoever waits on a channel that has room for one.
func nudge(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
