package hugepage

import (
	"bytes"
	"os"

	"golang.org/x/sys/unix"
)

// For asks for huge pages for memory that starts at a page. The kernel may refuse, which costs only speed.
func For(memory []byte) { _ = unix.Madvise(memory, unix.MADV_HUGEPAGE) }

// givenOnRequest is false where the system gives huge pages always, or never.
func givenOnRequest() bool {
	setting, _ := os.ReadFile("/sys/kernel/mm/transparent_hugepage/enabled")
	return bytes.Contains(setting, []byte("[madvise]"))
}
