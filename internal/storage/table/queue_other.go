//go:build !linux

package table

// queue does nothing here, so every pack is read through the kernel's cache.
type queue struct{}

func (*queue) readCold(*Set, []fetched) {}

func (*queue) close() {}
