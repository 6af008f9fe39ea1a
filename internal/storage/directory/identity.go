package directory

import (
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"

	"github.com/parcelwise/waybill/internal/base/durable"
	"github.com/parcelwise/waybill/internal/storage/identity"
)

// What follows the identity's name while it is written, and once its data is given up.
const (
	unfinished = ".new"
	disowned   = ".stale"
)

// envelope is the identity's file. Its checksum covers the format: damage sets
// all data aside, so it must be told from another format, which is only refused.
type envelope struct {
	Format   int             `json:"version"`
	Checksum uint32          `json:"checksum"`
	Content  json.RawMessage `json:"content"`
}

type content struct {
	identity.Identity
	// Origin is what the file system says of the file itself. A copy says otherwise.
	Origin string `json:"origin"`
	// Volumes are the serials of those that the file was written to. Programs up to 1.4.0 save none.
	Volumes []string `json:"volumes,omitempty"`
}

func checksum(format int, content []byte) uint32 {
	return crc32.Update(uint32(format), crc32.IEEETable, content)
}

// loadIdentity puts the disk in doubt if the file is a copy of the one that was saved.
func (d *Directory) loadIdentity() (*identity.Identity, error) {
	return d.loadIdentityFrom(d.path(dataName, identityName))
}

func (d *Directory) loadIdentityFrom(path string) (*identity.Identity, error) {
	data, err := d.read(path)
	if durable.BadSector(err) {
		return nil, fmt.Errorf("%w: %w", identity.ErrStale, err)
	} else if err != nil {
		return nil, err
	}
	var sealed envelope
	if json.Unmarshal(data, &sealed) != nil || sealed.Content == nil || sealed.Checksum != checksum(sealed.Format, sealed.Content) {
		return nil, fmt.Errorf("%w: %s fails its checksum", identity.ErrStale, path)
	}
	if sealed.Format != Format {
		return nil, d.otherFormat(sealed.Format)
	}
	var saved content
	if err := json.Unmarshal(sealed.Content, &saved); err != nil {
		return nil, err
	}
	origin, err := d.config.Origin(path)
	saved.InDoubt = saved.InDoubt || origin != saved.Origin
	if allDiffer(d.config.Volumes(path), saved.Volumes) {
		saved.OtherVolume = true
	}
	if path == d.path(dataName, identityName) {
		d.Copied = origin != saved.Origin
	}
	return &saved.Identity, err
}

// allDiffer is false if either list is unknown, or if only some volumes of an array have been replaced.
func allDiffer(serials, others []string) bool {
	return len(serials) > 0 && len(others) > 0 && !slices.ContainsFunc(serials, func(s string) bool { return slices.Contains(others, s) })
}

func (d *Directory) read(path string) ([]byte, error) {
	file, err := d.fs.Open(path)
	if err != nil {
		return nil, err
	}
	data, err := io.ReadAll(file)
	return data, errors.Join(err, file.Close())
}

// SaveIdentity durably replaces the identity. It has one caller at a time.
func (d *Directory) SaveIdentity(id identity.Identity) error { return d.saveIdentityIn(dataName, id) }

func (d *Directory) saveIdentityIn(folder string, id identity.Identity) error {
	path := d.path(folder, identityName)
	err := d.write(path+unfinished, func() ([]byte, error) {
		origin, err := d.config.Origin(path + unfinished)
		if err != nil {
			return nil, err
		}
		encoded, err := json.Marshal(content{Identity: id, Origin: origin, Volumes: d.config.Volumes(path + unfinished)})
		if err != nil {
			return nil, err
		}
		return json.Marshal(envelope{Format: Format, Checksum: checksum(Format, encoded), Content: encoded})
	})
	if err != nil {
		return err
	}
	if err := d.fs.Rename(path+unfinished, path); err != nil {
		return err
	}
	return d.sync(folder)
}
