//go:build !linux

package server

import (
	"net"
	"time"
)

// Only Linux has pollers. Elsewhere each stream gets a pump.
type pollers struct{}

func pollable(listener net.Listener) net.Listener { return listener }

func (*pollers) start(*Server) error { return nil }

func (*pollers) adopt(*pass, []byte) (*stream, func() error) { return nil, nil }

// Receive does nothing without a poller.
func (*Server) Receive() {}

// Send does nothing without a poller.
func (*Server) Send() (borrowed bool) { return false }

// hangUpOnTheDead leaves them to TCP's keep-alive.
func hangUpOnTheDead([]net.Conn, time.Duration, <-chan struct{}) int { return 0 }
