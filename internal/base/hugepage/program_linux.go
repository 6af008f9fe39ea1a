package hugepage

import (
	"os"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// CollapseProgram moves the program's code into huge pages. A write runs through hundreds of functions that lie all
// over 25 MB, and a processor keeps the addresses of only a few dozen pages of code at hand.
//
// The pages belong to the kernel's cache of the file, so all processes of the program share them. Whoever runs a part
// of the code waits while that part is copied, so this is for the start of a process.
// A kernel or a file system that lacks the means refuses, and that costs only speed.
func CollapseProgram() {
	path, err := os.Executable()
	self, selfErr := procfs.Self()
	if err != nil || selfErr != nil || !givenOnRequest() {
		return
	}
	mappings, _ := self.ProcMaps()
	for _, m := range mappings {
		if m.Pathname == path && m.Perms.Execute {
			_, _, _ = unix.Syscall(unix.SYS_MADVISE, m.StartAddr, m.EndAddr-m.StartAddr, unix.MADV_COLLAPSE)
		}
	}
}
