package test

import (
	"fmt"
	"io"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/client"
	"github.com/parcelwise/waybill/internal/verify/devcluster"
)

// A thinReader gives at most 25 kB a second.
type thinReader struct{ from io.Reader }

func (r thinReader) Read(p []byte) (int, error) {
	time.Sleep(40 * time.Millisecond)
	return r.from.Read(p[:min(len(p), 1000)])
}

// thinLinkTo returns another address for a node, from which answers come slowly.
func thinLinkTo(t *testing.T, node string) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	carry := func(to net.Conn, from io.Reader) {
		_, _ = io.Copy(to, from)
		to.Close()
	}
	go func() {
		for in, err := listener.Accept(); err == nil; in, err = listener.Accept() {
			if out, err := net.Dial("tcp", strings.TrimPrefix(node, "http://")); err != nil {
				in.Close()
			} else {
				go carry(out, in)
				go carry(in, thinReader{out})
			}
		}
	}()
	return listener.Addr().String()
}

func TestAVerbWaitsForAPageThatIsStillArriving(t *testing.T) {
	const count = 1000
	c, text := start(t, devcluster.Config{Nodes: 1, Shards: 1}), strings.Repeat("x", 128)
	library := c.consumer()
	var writes sync.WaitGroup
	for n := range count {
		writes.Go(func() {
			key := fmt.Sprint("van/", n)
			_, err := library.Write(t.Context(), key, client.Set("a", text), client.Set("b", text), client.Set("c", text), client.Set("d", text))
			assert.NoError(t, err)
		})
	}
	writes.Wait()
	for range count / 50 {
		_, err := library.Write(t.Context(), parcel, client.Append("history", strings.Repeat(text, 4*50)))
		require.NoError(t, err)
	}
	addr := "--addr=" + thinLinkTo(t, c.Addresses()[0])
	for _, v := range []*verb{
		begin(t, nil, "list", addr),
		begin(t, nil, "history", parcel, "history", addr),
		begin(t, nil, "history", parcel, "history", "--last=20", addr),
	} {
		require.Equal(t, 4*count, strings.Count(v.succeeds(), text), v.cmd.Args)
	}
}
