package directory

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"
)

// volumesOf returns the serials of the volumes that hold a file. A cloud's volume that is made from a snapshot has a new one, though
// its files keep their inodes. Like originOf, this is only evidence against a disk. Many file systems and volumes show no serial.
func volumesOf(path string) []string {
	var stat unix.Stat_t
	if unix.Stat(path, &stat) != nil {
		return nil
	}
	return serialsOf(fmt.Sprintf("/sys/dev/block/%d:%d", unix.Major(stat.Dev), unix.Minor(stat.Dev)))
}

// serialsOf takes a block device's folder in sysfs. It looks through partitions, and through devices that are made of others.
func serialsOf(link string) (serials []string) {
	device, err := filepath.EvalSymlinks(link)
	if err != nil {
		return nil
	}
	if _, err := os.Stat(filepath.Join(device, "partition")); err == nil {
		device = filepath.Dir(device)
	}
	// These are where virtio, NVMe and SCSI show it.
	for _, name := range []string{"serial", "device/serial", "device/wwid"} {
		if text, _ := os.ReadFile(filepath.Join(device, name)); len(strings.TrimSpace(string(text))) > 0 {
			serials = append(serials, strings.ToValidUTF8(strings.TrimSpace(string(text)), "?"))
		}
	}
	parts, _ := filepath.Glob(filepath.Join(device, "slaves", "*"))
	for _, part := range parts {
		serials = append(serials, serialsOf(part)...)
	}
	return serials
}
