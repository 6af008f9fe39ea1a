package pki

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"
)

// replacedFile lies beside the key that signs tokens. Each line has the second since 1970 at which a name
// was given a token in place of revoked ones, and the name. Issuers only append, so they need no lock.
const replacedFile = "replaced-tokens"

// NoteReplaced records that a name's tokens from now on follow the revocations before a time.
func NoteReplaced(dir, name string, at time.Time) error {
	file, err := os.OpenFile(filepath.Join(dir, replacedFile), os.O_WRONLY|os.O_APPEND|os.O_CREATE, secret)
	if err != nil {
		return err
	}
	// The line break comes first, so that a line which was cut short spoils no other.
	_, err = fmt.Fprintf(file, "\n%d %s", at.Unix(), strconv.Quote(name))
	return errors.Join(err, file.Sync(), file.Close())
}

// LastReplaced returns the time that was noted last for a name, or the zero time.
func LastReplaced(dir, name string) (last time.Time, _ error) {
	text, err := os.ReadFile(filepath.Join(dir, replacedFile))
	if errors.Is(err, fs.ErrNotExist) {
		return last, nil
	}
	for line := range strings.SplitSeq(string(text), "\n") {
		if second, ok := strings.CutSuffix(line, " "+strconv.Quote(name)); ok {
			if at, err := strconv.ParseInt(second, 10, 64); err == nil {
				last = time.Unix(at, 0)
			}
		}
	}
	return last, err
}
