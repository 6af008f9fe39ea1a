//go:build linux

// Roofline measures what this machine charges for the things that a write cannot do without.
// journal/roofline.md adds them up. Run it on an idle machine, with at least two processors:
//
//	go run ./bench/roofline [DIRECTORY FOR A SCRATCH FILE]
package main

import (
	"fmt"
	"log"
	"os"
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

func main() {
	cpus := allowedCPUs()
	if len(cpus) < 2 {
		log.Fatal("this needs two processors")
	}
	dir := "/var/tmp"
	if len(os.Args) > 1 {
		dir = os.Args[1]
	}
	pin(cpus[0])
	measureMisses()
	measureBytes()
	measureSealing()
	measureHandOffs(cpus[1:])
	measureWaking(cpus[1])
	measurePackets(cpus[1])
	measureDatagrams(cpus[1])
	measureSyncs(dir)
}

func report(what string, each time.Duration) { fmt.Printf("%10v  %s\n", each, what) }

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func must[T any](value T, err error) T {
	check(err)
	return value
}

func allowedCPUs() (cpus []int) {
	var set unix.CPUSet
	check(unix.SchedGetaffinity(0, &set))
	for cpu := 0; len(cpus) < set.Count(); cpu++ {
		if set.IsSet(cpu) {
			cpus = append(cpus, cpu)
		}
	}
	return cpus
}

// pin keeps the calling goroutine on one processor, until it ends.
func pin(cpu int) {
	runtime.LockOSThread()
	var set unix.CPUSet
	set.Set(cpu)
	check(unix.SchedSetaffinity(0, &set))
}

// cpuTime returns the processor time that a pinned goroutine spends on work, the kernel's included.
func cpuTime(work func()) time.Duration {
	var before, after unix.Timespec
	check(unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &before))
	work()
	check(unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &after))
	return time.Duration(after.Nano() - before.Nano())
}
