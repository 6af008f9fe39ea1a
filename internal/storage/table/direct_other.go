//go:build !linux

package table

import "github.com/cockroachdb/pebble/v2/vfs"

// Here everything is read through the kernel's cache.

func (*Table) inCache(int64, int) cacheState { return unknown }

func (*Table) acquireDirect() vfs.File { return nil }

type queue struct{}

func (*queue) add(int, *fetched) bool { return false }

func (*queue) read(*Set, []fetched) {}

func (*queue) close() {}
