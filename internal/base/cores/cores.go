// Package cores tells the cores that this process has from the goroutines that Go lets run at once.
//
// A goroutine that sleeps in a system call keeps its place among those, until Go's monitor notices. With thousands
// of waits for the disk a second, cores then stand idle while work queues. Spare places make up for that.
// They cost a node that seldom waits 2 to 4% more CPU, so they are added only on request: journal/idle-cores.md.
package cores

import (
	"os"
	"runtime"
	"sync"
)

// spare is about how many sleep unnoticed at once: a sync, a merge, and a batch of reads or two.
const spare = 4

var widened struct {
	sync.Mutex
	users, cores int
}

// Count returns what GOMAXPROCS would be without any spare places.
func Count() int {
	widened.Lock()
	defer widened.Unlock()
	if widened.users > 0 {
		return widened.cores
	}
	return runtime.GOMAXPROCS(0)
}

// Widen adds the spare places, until each caller has called narrow once. An operator's own GOMAXPROCS is left alone.
func Widen() (narrow func()) {
	if os.Getenv("GOMAXPROCS") != "" {
		return func() {}
	}
	widened.Lock()
	defer widened.Unlock()
	if widened.users++; widened.users == 1 {
		widened.cores = runtime.GOMAXPROCS(runtime.GOMAXPROCS(0) + spare)
	}
	return func() {
		widened.Lock()
		defer widened.Unlock()
		if widened.users--; widened.users == 0 {
			runtime.SetDefaultGOMAXPROCS()
		}
	}
}
