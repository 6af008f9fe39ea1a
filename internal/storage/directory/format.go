package directory

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// Format is the one number for all that a node writes: the log, its entries,
// the store and the catalog. Raise it with any change to those that the last
// release could not read, or whose files this program could not.
const Format = 2

var formatName = formatPrefix + strconv.Itoa(Format)

// Why a directory is refused. In both cases nothing in it has been changed.
var (
	ErrFormat  = errors.New("another version of Waybill wrote this directory")
	ErrForeign = errors.New("this is not a Waybill node's directory")
)

// checkFormat only reads. It allows other people's files beside ours, but not under our names.
func (d *Directory) checkFormat() error {
	names, err := d.list()
	if err != nil {
		return err
	}
	for _, name := range names {
		if format, ok := strings.CutPrefix(name, formatPrefix); ok && name != formatName {
			return d.otherFormat(format)
		}
	}
	reserved := slices.IndexFunc(names, func(name string) bool {
		return name == dataName || name == revocationsName || strings.HasPrefix(name, setAsidePrefix)
	})
	if reserved < 0 {
		return nil
	}
	// The identity has the format too: for a directory that lost its claim, or whose data was put there by hand.
	_, err = d.loadIdentity()
	switch {
	case err == nil, errors.Is(err, ErrFormat):
		return err
	case !slices.Contains(names, formatName):
		return d.foreign(names[reserved])
	}
	return nil
}

func (d *Directory) otherFormat(format any) error {
	return fmt.Errorf("%w: %s has format %v, and this program reads only format %d. Nothing was changed: run the version that wrote it, or give another --dir",
		ErrFormat, d.config.Root, format, Format)
}

func (d *Directory) foreign(name string) error {
	return fmt.Errorf("%w: %s is in the way, and nothing shows that a node made it. Nothing was changed: give another --dir",
		ErrForeign, d.path(name))
}
