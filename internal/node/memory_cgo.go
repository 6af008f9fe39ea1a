//go:build cgo

package node

/*
#include <stdlib.h>
#ifdef __GLIBC__
#include <malloc.h>

// Each thread would get an arena of its own, and the blocks that any thread
// reads would in time make every arena as large as the whole cache.
__attribute__((constructor)) static void share_one_arena(void) { mallopt(M_ARENA_MAX, 1); }
#endif
*/
import "C"

// blocksInHeap is false because Pebble takes its cache from malloc.
// The released program is built without cgo, so that it is one static file. No gain from cgo could be measured.
// Build with it for the race detector: journal/console.md.
const blocksInHeap = false
