package changes

import (
	"bytes"
	"errors"

	"github.com/parcelwise/waybill/internal/engine/followup"
	"github.com/parcelwise/waybill/internal/engine/lock"
)

// locked returns the hashes of the keys that have locks.
func (r *Records) locked() (map[uint64]bool, error) {
	first, hashes := followup.LockKey(0), map[uint64]bool{}
	prefix := first[:2]
	err := r.Scan(string(prefix), func(key, head []byte) error {
		if !bytes.HasPrefix(key, prefix) {
			return errPastPrefix
		}
		l, err := lock.Read(head)
		if l != nil {
			hashes[l.KeyHash] = true
		}
		return err
	})
	if errors.Is(err, errPastPrefix) {
		err = nil
	}
	return hashes, err
}
