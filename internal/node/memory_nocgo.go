//go:build !cgo

package node

// blocksInHeap is true because Pebble has no malloc to take its cache from.
const blocksInHeap = true
