package peer

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/transport/ferry"
	"github.com/parcelwise/waybill/internal/verify/drill/rig"
)

type copyTaker struct {
	*node
	*ferry.Receiver
}

func (c copyTaker) Stream(from cluster.NodeID, conn net.Conn) { c.Serve(c.ctx, from, conn) }

func TestACopyOnALossyRouteTakesMoreConnections(t *testing.T) {
	routes, sums := rig.StockRoutes(), make(chan uint32, 1)
	routes.Loss = 0.003
	receiver := &ferry.Receiver{Take: func(_ cluster.NodeID, r io.Reader) bool {
		sum := crc32.NewIEEE()
		_, err := io.Copy(sum, r)
		sums <- sum.Sum32()
		return err == nil
	}}
	from, _, regions := overRoute(t, routes, func(n *node) { n.config.Handler = copyTaker{n, receiver} })
	idle := openFiles(t)
	var latest atomic.Value
	sender := &ferry.Sender{Dial: func(ctx context.Context, to cluster.NodeID) (net.Conn, error) {
		conn, err := from.OpenStream(ctx, to)
		for ; err != nil && ctx.Err() == nil; conn, err = from.OpenStream(ctx, to) {
		}
		if err == nil {
			latest.Store(conn)
		}
		return conn, err
	}}
	c, sum, written := sender.Send(t.Context(), 2), crc32.NewIEEE(), 0
	defer c.Close()
	widen := func() {
		for had := from.Stats().Strands; from.Stats().Strands < had+3; written++ {
			require.Less(t, written, 4000, "it has kept to its connection for 80 MB")
			_, err := io.MultiWriter(c, sum).Write(numbered(written))
			require.NoError(t, err)
		}
	}
	widen()
	latest.Load().(net.Conn).Close()
	widen()
	require.NoError(t, regions.Reroute(make([]time.Duration, 3), 0))
	require.NoError(t, errors.Join(c.End(), c.Verdict()))
	require.Equal(t, sum.Sum32(), <-sums)
	eventually(t, func() bool { return openFiles(t) <= idle })
}

// BenchmarkCopies is one sender with a node's eight places, 25 ms away. The delay line pays for each packet, and so bounds the small ones.
func BenchmarkCopies(b *testing.B) {
	stock, jumbo, lossy := rig.StockRoutes(), rig.StockRoutes(), rig.StockRoutes()
	jumbo.MTU, lossy.Loss = 9000, 0.001
	for _, routes := range []rig.Routes{stock, jumbo, lossy} {
		for _, megabytes := range []int{1, 64} {
			b.Run(fmt.Sprintf("mtu=%d/loss=%v/MiB=%d", routes.MTU, routes.Loss, megabytes), func(b *testing.B) {
				receiver := &ferry.Receiver{Take: func(_ cluster.NodeID, r io.Reader) bool {
					size, err := io.Copy(io.Discard, r)
					return err == nil && size == int64(megabytes<<20)
				}}
				from, _, _ := overRoute(b, routes, func(n *node) { n.config.Handler = copyTaker{n, receiver} })
				sender, megabyte := &ferry.Sender{Dial: from.OpenStream}, make([]byte, 1<<20)
				b.SetBytes(1 << 20)
				b.ResetTimer()
				var begun atomic.Int64
				var places sync.WaitGroup
				for range 8 {
					places.Go(func() {
						for begun.Add(int64(megabytes)) <= int64(b.N) {
							c := sender.Send(b.Context(), 2)
							for range megabytes {
								c.Write(megabyte)
							}
							assert.NoError(b, c.End())
							assert.NoError(b, c.Verdict())
							c.Close()
						}
					})
				}
				places.Wait()
			})
		}
	}
}
