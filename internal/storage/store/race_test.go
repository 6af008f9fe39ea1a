//go:build race

package store

// Under the race detector the long tests try only one case in this many.
const thinning = 10
