package usage

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// DiskSample is what some processes have asked of a disk so far. What the kernel's cache answered is left out.
type DiskSample struct {
	// Reads counts the requests to the whole device, by any process, as Linux has no count for each.
	Reads                   uint64
	BytesRead, BytesWritten uint64
	// Held is the size of their files.
	Held int64
}

// Disk samples the processes that keep their files under dirs. It needs Linux, and a block device under each.
func Disk(dirs []string, pids []int) (sample DiskSample, _ error) {
	reads := map[string]uint64{}
	for _, dir := range dirs {
		device, count, err := deviceReads(dir)
		if err != nil {
			return sample, err
		}
		reads[device] = count
	}
	for _, count := range reads {
		sample.Reads += count
	}
	for _, pid := range pids {
		proc, err := procfs.NewProc(pid)
		if err != nil {
			return sample, err
		}
		io, err := proc.IO()
		if err != nil {
			return sample, err
		}
		sample.BytesRead += io.ReadBytes
		sample.BytesWritten += io.WriteBytes
	}
	for _, dir := range dirs {
		// Files come and go meanwhile, so errors are passed over.
		_ = filepath.Walk(dir, func(_ string, info fs.FileInfo, err error) error {
			if err == nil && info.Mode().IsRegular() {
				sample.Held += info.Size()
			}
			return nil
		})
	}
	return sample, nil
}

func deviceReads(dir string) (device string, reads uint64, _ error) {
	var stat unix.Stat_t
	if err := unix.Stat(dir, &stat); err != nil {
		return "", 0, err
	}
	device = fmt.Sprintf("%d:%d", unix.Major(uint64(stat.Dev)), unix.Minor(uint64(stat.Dev)))
	counts, err := os.ReadFile("/sys/dev/block/" + device + "/stat")
	if err == nil {
		_, err = fmt.Sscan(string(counts), &reads)
	}
	return device, reads, err
}
