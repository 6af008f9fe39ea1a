//go:build !linux

package durable

import "github.com/cockroachdb/pebble/v2/vfs"

// DropCache does nothing here: only on Linux does a check of a file look past the kernel's cache.
func DropCache(vfs.File) error { return nil }

// BypassCache does nothing here.
func BypassCache(vfs.File) {}
