package peer

import (
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/transport/ferry"
	"github.com/parcelwise/waybill/internal/verify/drill/rig"
)

type copyTaker struct {
	*node
	*ferry.Receiver
}

func (c copyTaker) Stream(from cluster.NodeID, conn net.Conn) { c.Serve(c.ctx, from, conn) }

// BenchmarkCopies is one sender with a node's eight places, 25 ms away. The delay line pays for each packet, and so bounds the small ones.
func BenchmarkCopies(b *testing.B) {
	for _, mtu := range []int{1500, 9000} {
		for _, megabytes := range []int{1, 64} {
			b.Run(fmt.Sprintf("mtu=%d/MiB=%d", mtu, megabytes), func(b *testing.B) {
				routes := rig.StockRoutes()
				routes.MTU = mtu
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
