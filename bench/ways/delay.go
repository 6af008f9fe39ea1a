package main

import (
	"bytes"
	"net"
	"time"
)

// newDelay starts a proxy to a node that adds a round trip, also to connecting.
func newDelay(node string, roundTrip time.Duration) (net.Listener, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			go join(near, node, roundTrip)
		}
	}()
	return listener, nil
}

func join(near net.Conn, node string, roundTrip time.Duration) {
	defer near.Close()
	time.Sleep(roundTrip)
	if far, err := net.Dial("tcp", node); err == nil {
		go carry(near, far, roundTrip/2)
		carry(far, near, roundTrip/2)
	}
}

func carry(from, to net.Conn, delay time.Duration) {
	type piece struct {
		due  time.Time
		data []byte
	}
	pieces := make(chan piece, 4096)
	go func() {
		defer close(pieces)
		buf := make([]byte, 256<<10)
		for n, err := from.Read(buf); err == nil; n, err = from.Read(buf) {
			pieces <- piece{time.Now().Add(delay), bytes.Clone(buf[:n])}
		}
	}()
	defer to.Close()
	for p := range pieces {
		time.Sleep(time.Until(p.due))
		_, _ = to.Write(p.data) // If it has gone, the other direction closes from.
	}
}
