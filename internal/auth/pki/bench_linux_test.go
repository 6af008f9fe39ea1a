package pki

import (
	"crypto"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/rsa"
	"crypto/tls"
	"crypto/x509"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// BenchmarkHandshake measures the CPU that a client's handshake costs the node.
func BenchmarkHandshake(b *testing.B) {
	keys := b.TempDir()
	node := newNode(b, keys, "a")
	authority, err := OpenAuthority(keys)
	require.NoError(b, err)
	withKey := func(key crypto.Signer) func(server, _ *tls.Config) {
		leaf := node.current.Load().certificate.Leaf
		der, err := x509.CreateCertificate(rand.Reader, leaf, authority.ca.Leaf, key.Public(), authority.ca.PrivateKey)
		require.NoError(b, err)
		return func(server, _ *tls.Config) {
			server.GetCertificate, server.Certificates = nil, []tls.Certificate{{Certificate: [][]byte{der}, PrivateKey: key}}
		}
	}
	_, edwards, _ := ed25519.GenerateKey(nil)
	rsa2048, _ := rsa.GenerateKey(rand.Reader, 2048)
	for _, way := range []struct {
		name   string
		change func(server, client *tls.Config)
	}{
		{"p256", func(_, _ *tls.Config) {}},
		{"ed25519", withKey(edwards)},
		{"rsa2048", withKey(rsa2048)},
		{"resumed", func(_, client *tls.Config) { client.ClientSessionCache = tls.NewLRUClientSessionCache(1) }},
		{"x25519-alone", func(_, client *tls.Config) { client.CurvePreferences = []tls.CurveID{tls.X25519} }},
	} {
		b.Run(way.name, func(b *testing.B) {
			server, client := node.ForClients(), &tls.Config{RootCAs: node.current.Load().roots}
			way.change(server, client)
			shakeHands(b, server, client)
		})
	}
}

func shakeHands(b *testing.B, server, client *tls.Config) {
	listener, err := tls.Listen("tcp", "127.0.0.1:0", server)
	require.NoError(b, err)
	spent := make(chan time.Duration)
	go func() {
		runtime.LockOSThread()
		began := threadTime()
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			_, _ = conn.Write([]byte{1})
			conn.Close()
		}
		spent <- threadTime() - began
	}()
	resumed := 0
	for b.Loop() {
		conn, err := tls.Dial("tcp", listener.Addr().String(), client)
		require.NoError(b, err)
		_, err = conn.Read(make([]byte, 1)) // A ticket comes before it.
		require.NoError(b, err)
		if conn.ConnectionState().DidResume {
			resumed++
		}
		conn.Close()
	}
	listener.Close()
	b.ReportMetric(float64((<-spent).Microseconds())/float64(b.N), "node-µs/op")
	b.ReportMetric(float64(resumed)/float64(b.N), "resumed/op")
}

func threadTime() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &now) // The clock exists.
	return time.Duration(now.Nano())
}
