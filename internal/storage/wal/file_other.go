//go:build !linux

package wal

import "github.com/cockroachdb/pebble/v2/vfs"

// dropCache does nothing here: only on Linux does the log guard against pages
// that a failed sync left in the cache.
func dropCache(vfs.File) error { return nil }

func bypassCache(vfs.File) {}
