//go:build cgo

package node

// blocksInHeap is false because Pebble takes its cache from malloc.
const blocksInHeap = false
