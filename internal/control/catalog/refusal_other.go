//go:build !linux

package catalog

import "syscall"

// icmpWatch takes every refusal for a reset on these systems.
type icmpWatch struct{}

func (*icmpWatch) control(string, string, syscall.RawConn) error { return nil }

func (*icmpWatch) end() bool { return false }
