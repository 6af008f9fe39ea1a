package server

import (
	"crypto/tls"
	"net"

	"github.com/parcelwise/waybill/internal/base/prefetch"
)

// tlsMemory says where a TLS connection keeps its state. That is cold at each packet, and waiting
// for it took several times as long as the cryptography. A nil tlsMemory fetches nothing.
type tlsMemory struct {
	read  [5]prefetch.Span
	write [4]prefetch.Span
}

// findTLSMemory relies on the names of private fields. If Go changes them, only speed is lost, and a test says so.
func findTLSMemory(conn net.Conn) *tlsMemory {
	secure, ok := conn.(*tls.Conn)
	if !ok {
		return nil
	}
	at := func(path ...string) prefetch.Span { return prefetch.Find(secure, path...) }
	return &tlsMemory{
		read:  [...]prefetch.Span{at(), at("conn"), at("rawInput", "buf"), at("in", "cipher"), at("in", "cipher", "aead")},
		write: [...]prefetch.Span{at(), at("conn"), at("out", "cipher"), at("out", "cipher", "aead")},
	}
}

func (m *tlsMemory) prefetchRead() {
	if m != nil {
		prefetch.Spans(m.read[:])
	}
}

func (m *tlsMemory) prefetchWrite() {
	if m != nil {
		prefetch.Spans(m.write[:])
	}
}
