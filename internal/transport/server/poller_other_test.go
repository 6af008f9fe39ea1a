//go:build !linux

package server

func (*pollers) quotas() []*quota { return nil }
