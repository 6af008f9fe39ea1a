package node

import (
	"errors"
	"syscall"

	"github.com/parcelwise/waybill/internal/storage/directory"
	"github.com/parcelwise/waybill/internal/storage/identity"
)

// Failure is an error that starting the process afresh may mend.
type Failure struct{ error }

func (f Failure) Unwrap() error { return f.error }

// ErrStarved is in a Failure after which the next start should set Config.AwaitRoom.
var ErrStarved = errors.New("the disk is too full to start on")

// judge turns an error of the store, the log or the core into a Failure. If the
// disk can no longer be trusted, it disowns the data, so that the restart sets it aside.
func (n *Node) judge(err error) error {
	if errors.Is(err, directory.ErrFormat) {
		return err // Only another program can mend that.
	}
	if directory.Distrusts(err) {
		failed := n.directory.Disown()
		if failed == nil && errors.Is(err, identity.ErrStale) {
			failed = n.directory.NoteShort()
		}
		err = errors.Join(err, failed)
	}
	return Failure{err}
}

// failureIfDisk tells a disk's troubles, which may pass, from mistakes that an operator must mend.
func failureIfDisk(err error) error {
	for _, trouble := range []error{syscall.ENOSPC, syscall.EDQUOT, syscall.EIO, syscall.EROFS} {
		if errors.Is(err, trouble) {
			return Failure{err}
		}
	}
	return err
}
