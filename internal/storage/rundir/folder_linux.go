package rundir

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// Default returns the folder of a node that is given none.
func Default() string { return fmt.Sprintf("/dev/shm/waybill-%d", os.Geteuid()) }

// checkEndsWithBoot refuses a folder on a disk. After a loss of power that would have an old mark, which a disk that went back could live up to.
func checkEndsWithBoot(folder string) error {
	var stat unix.Statfs_t
	if err := unix.Statfs(folder, &stat); err != nil {
		return fmt.Errorf("statfs %s: %w", folder, err)
	}
	if kind := uint32(stat.Type); kind != unix.TMPFS_MAGIC && kind != unix.RAMFS_MAGIC {
		return fmt.Errorf("%s is not in memory (tmpfs)", folder)
	}
	return nil
}
