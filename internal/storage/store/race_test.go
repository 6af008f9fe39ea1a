//go:build race

package store

// Under the race detector Pebble also checks its own invariants, and runs some
// thirty times slower. So the long tests try only one case in this many.
const thinning = 10
