package server

import (
	"io"
	"math/rand/v2"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// Whether a read peeks depends on the reads and writes before it.
func TestASocketYieldsEachByteOnce(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	client, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer client.Close()
	go io.Copy(io.Discard, client)
	conn, err := pollable(listener).Accept()
	require.NoError(t, err)
	s := socketUnder(conn)
	require.NoError(t, s.detach())
	defer unix.Close(s.fd)

	source := rand.NewChaCha8([32]byte{})
	random, peeks := rand.New(source), 0
	for range 2000 {
		sent := make([]byte, 1+random.IntN(300<<random.IntN(6)))
		source.Read(sent)
		_, err := client.Write(sent)
		require.NoError(t, err)
		var got []byte
		for len(got) < len(sent) {
			room := make([]byte, 1+random.IntN(400<<random.IntN(6)))
			s.readable = true
			n, err := s.Read(room)
			require.True(t, err == nil || err == errWouldBlock, err)
			require.Less(t, s.peeked, maxPeeked)
			got, peeks = append(got, room[:n]...), peeks+min(s.peeked, 1)
			if random.IntN(3) == 0 {
				_, err := s.Write([]byte("a reply"))
				require.NoError(t, err)
			}
		}
		require.Equal(t, sent, got)
	}
	require.Greater(t, peeks, 100)
}

func TestTheMemoryOfTLSIsFound(t *testing.T) {
	r := startRig(t, transport{secure: true}, apply)
	r.dial(ping(1)).receive()
	r.eachStream(func(st *stream) {
		memory := st.carrier.(*link).tls
		for _, span := range append(memory.read[:], memory.write[:]...) {
			require.NotZero(t, span)
		}
	})
}
