package hugepage

import (
	"bytes"
	"os"
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// For asks for huge pages for memory that starts at a page. The kernel may refuse, which costs only speed.
func For(memory []byte) { _ = unix.Madvise(memory, unix.MADV_HUGEPAGE) }

// populate fails before Linux 5.14, and for addresses that are not mapped. Either costs only speed.
func populate(address uintptr, size int) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	before := threadTime()
	_, _, _ = unix.Syscall(unix.SYS_MADVISE, address, uintptr(size), unix.MADV_POPULATE_WRITE)
	process.notePage(threadTime() - before)
}

// threadTime leaves out waits for a processor, which say nothing about pages.
func threadTime() time.Duration {
	var used unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &used) // Every Linux has this clock.
	return time.Duration(used.Nano())
}

// refuse makes the kernel give this process small pages, whatever was advised, or ends that. A failure costs only speed.
func refuse(refused bool) {
	var flag uintptr
	if refused {
		flag = 1
	}
	_ = unix.Prctl(unix.PR_SET_THP_DISABLE, flag, 0, 0, 0)
}

func isRefused() bool {
	flag, _ := unix.PrctlRetInt(unix.PR_GET_THP_DISABLE, 0, 0, 0, 0)
	return flag > 0
}

// givenOnRequest is false where the system gives huge pages always, or never.
func givenOnRequest() bool {
	setting, _ := os.ReadFile("/sys/kernel/mm/transparent_hugepage/enabled")
	return bytes.Contains(setting, []byte("[madvise]"))
}
