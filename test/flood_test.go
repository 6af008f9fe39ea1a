package test

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/client"
	"github.com/parcelwise/waybill/internal/auth/token"
	"github.com/parcelwise/waybill/internal/verify/devcluster"
)

// BenchmarkFlood floods one node of three, each on one core, from another
// address. Meanwhile it times a scanner's writes, and new connections, at that node.
func BenchmarkFlood(b *testing.B) {
	running, err := devcluster.Start(b.Context(), devcluster.Config{Dir: b.TempDir(), Binary: binary, Secure: true, Env: []string{"GOMAXPROCS=1"}})
	require.NoError(b, err)
	defer running.Close()
	target := running.Node("n1").Address()
	configOf := func(name string) client.Config {
		text, err := running.Token(name, token.Write, 1)
		require.NoError(b, err)
		return client.Config{Name: name, Addrs: []string{target}, TLS: running.TLS(), Token: text,
			Dialer: func(ctx context.Context, _ string) (net.Conn, error) {
				return new(net.Dialer).DialContext(ctx, "tcp", target)
			}}
	}
	f := flooder{target: target, config: configOf("flood"), hello: recordHello()}
	for _, flood := range []struct {
		name        string
		connections int
		run         func(net.Conn)
	}{
		{"none", 0, nil},
		{"silence", 5000, func(conn net.Conn) { _, _ = io.Copy(io.Discard, conn) }},
		{"handshakes", 500, f.greet},
		{"pings", 16, f.stream(func(uint64) *api.Request { return &api.Request{Request: &api.Request_Ping{Ping: &api.Empty{}}} })},
		{"writes", 16, f.stream(floodWrite)},
	} {
		b.Run(flood.name, func(b *testing.B) {
			ctx, stop := context.WithCancel(b.Context())
			var flooding sync.WaitGroup
			defer flooding.Wait()
			defer stop()
			for range flood.connections {
				flooding.Go(func() { f.redial(ctx, flood.run) })
			}
			time.Sleep(time.Second)
			timeScanner(b, configOf("scanner"))
		})
	}
}

func timeScanner(b *testing.B, config client.Config) {
	scanner, err := client.Dial(b.Context(), config)
	require.NoError(b, err)
	defer scanner.Close()
	var writes, dials []time.Duration
	for b.Loop() {
		began := time.Now()
		_, err := scanner.Write(b.Context(), "parcel/"+strconv.Itoa(len(writes)), client.Add("cod_cents", 1))
		require.NoError(b, err)
		writes, began = append(writes, time.Since(began)), time.Now()
		another, err := client.Dial(b.Context(), config)
		require.NoError(b, err)
		dials = append(dials, time.Since(began))
		another.Close()
	}
	for name, waits := range map[string][]time.Duration{"write": writes, "dial": dials} {
		slices.Sort(waits)
		b.ReportMetric(waits[len(waits)/2].Seconds()*1000, name+"-p50-ms")
		b.ReportMetric(waits[len(waits)-1].Seconds()*1000, name+"-max-ms")
	}
}

type flooder struct {
	target string
	config client.Config
	hello  []byte
}

func (f flooder) redial(ctx context.Context, run func(net.Conn)) {
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 9)}}
	for ctx.Err() == nil {
		if conn, err := dialer.DialContext(ctx, "tcp", f.target); err == nil {
			unwatch := context.AfterFunc(ctx, func() { conn.Close() })
			_ = conn.(*net.TCPConn).SetLinger(0) // Or the flood would run out of ports.
			run(conn)
			unwatch()
			conn.Close()
		}
	}
}

// recordHello returns the first message of a handshake, which costs nothing to send again.
func recordHello() []byte {
	near, far := net.Pipe()
	defer far.Close()
	go tls.Client(near, &tls.Config{ServerName: "node"}).Handshake()
	hello := make([]byte, 16<<10)
	n, _ := far.Read(hello)
	return hello[:n]
}

func (f flooder) greet(conn net.Conn) {
	_, _ = conn.Write(f.hello)
	_, _ = conn.Read(make([]byte, 1))
}

// stream sends requests as fast as the node takes them, under a good token.
func (f flooder) stream(next func(seq uint64) *api.Request) func(net.Conn) {
	config := f.config.TLS.Clone()
	config.ServerName = "127.0.0.1"
	return func(socket net.Conn) {
		conn := tls.Client(socket, config)
		_, err := fmt.Fprintf(conn, "GET %s HTTP/1.1\r\nHost: node\r\nConnection: Upgrade\r\nUpgrade: %s\r\nAuthorization: Bearer %s\r\n\r\n",
			api.StreamPath, api.StreamProtocol, f.config.Token)
		go io.Copy(io.Discard, conn)
		for err == nil {
			var frames []byte
			for i := range uint64(100) {
				frames = api.AppendFrame(frames, next(uint64(time.Now().UnixMicro())+i))
			}
			_, err = conn.Write(frames)
		}
	}
}

func floodWrite(seq uint64) *api.Request {
	name := strconv.FormatUint(seq, 36)
	return &api.Request{Tag: 1, Request: &api.Request_Write{Write: &api.WriteRequest{
		Client: "flood/" + name, Seq: seq, Key: "flood/" + name, Ops: []*api.Op{client.Add("count", 1)},
	}}}
}
