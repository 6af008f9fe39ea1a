//go:build !linux

package rundir

import (
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// Default returns the folder of a node that is given none. There may be none in memory, so each boot has its own.
func Default() string {
	boot, err := unix.SysctlTimeval("kern.boottime")
	if err != nil {
		return ""
	}
	return filepath.Join(os.TempDir(), fmt.Sprintf("waybill-%d-%d.%d", os.Geteuid(), boot.Sec, boot.Usec))
}

func checkEndsWithBoot(folder string) error {
	if folder != Default() {
		return fmt.Errorf("%s is not known to be in memory", folder)
	}
	return nil
}
