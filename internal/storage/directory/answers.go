package directory

import (
	"errors"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/parcelwise/waybill/internal/base/durable"
)

// DiskAnswers reports whether the disk under a directory returns anything just now. It tries
// several files, as any one may be on a bad sector. It needs no claim, and changes nothing.
func DiskAnswers(files vfs.FS, root string) bool {
	if startIsReadable(files, files.PathJoin(root, dataName, identityName)) {
		return true
	}
	log := files.PathJoin(root, dataName, logName)
	names, _ := files.List(log) // A folder that can't be listed is no answer.
	return slices.ContainsFunc(names, func(name string) bool { return startIsReadable(files, files.PathJoin(log, name)) }) ||
		answersBesideData(files, root)
}

// answersBesideData is for a bad sector in the listing of data, which hides all its files.
// The probe says nothing of data on another device, which may only be away.
func answersBesideData(files vfs.FS, root string) bool {
	data, probe := files.PathJoin(root, dataName), files.PathJoin(root, probeName)
	if _, err := files.List(data); !errors.Is(err, syscall.EIO) {
		return false
	}
	inner, innerErr := files.Stat(data)
	outer, outerErr := files.Stat(probe)
	return innerErr == nil && outerErr == nil && inner.DeviceID() == outer.DeviceID() && startIsReadable(files, probe)
}

// leaveProbe may fail, as a node on a full disk must get far enough to make room. The next start tries again.
func (d *Directory) leaveProbe() {
	if info, err := d.fs.Stat(d.path(probeName)); err != nil || info.Size() == 0 {
		if err := d.write(d.path(probeName), func() ([]byte, error) { return []byte{'\n'}, nil }); err != nil {
			d.config.Logger.Warn("could not write the file that shows whether the disk answers", "error", err)
		}
	}
}

func startIsReadable(files vfs.FS, path string) bool {
	file, err := files.Open(path)
	if err != nil {
		return false
	}
	defer file.Close()
	if durable.DropCache(file) != nil {
		return false
	}
	n, _ := file.ReadAt(make([]byte, 1), 0)
	return n == 1
}
