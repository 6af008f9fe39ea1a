package directory

import (
	"slices"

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
	return slices.ContainsFunc(names, func(name string) bool { return startIsReadable(files, files.PathJoin(log, name)) })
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
