package directory

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/parcelwise/waybill/internal/base/cluster"
)

// Format is that of the directory's own files, which no later one has changed.
const Format = int(cluster.OldestFormat)

var formatName = nameOf(cluster.OldestFormat)

func nameOf(format cluster.Format) string { return formatPrefix + format.Name() }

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
		text, ok := strings.CutPrefix(name, formatPrefix)
		if !ok {
			continue
		}
		format := cluster.OldestFormat
		for ; nameOf(format) != name; format++ {
			if format == cluster.NewestFormat {
				return d.otherFormat(text)
			}
		}
		d.required = max(d.required, format)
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

// Required returns the latest format that the directory may hold.
func (d *Directory) Required() cluster.Format { return max(d.required, cluster.OldestFormat) }

// Require durably keeps programs that can't read format from ever opening the directory.
func (d *Directory) Require(format cluster.Format) error {
	if format <= d.Required() {
		return nil
	}
	if err := errors.Join(d.write(d.path(nameOf(format)), nil), d.sync()); err != nil {
		return err
	}
	d.required = format
	return nil
}

func (d *Directory) otherFormat(format any) error {
	return fmt.Errorf("%w: %s has format %v, and this program reads only %d to %s. Nothing was changed: run the version that wrote it, or give another --dir",
		ErrFormat, d.config.Root, format, cluster.OldestFormat, cluster.NewestFormat.Name())
}

func (d *Directory) foreign(name string) error {
	return fmt.Errorf("%w: %s is in the way, and nothing shows that a node made it. Nothing was changed: give another --dir",
		ErrForeign, d.path(name))
}
