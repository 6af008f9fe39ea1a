package identity

import (
	"crypto/rand"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"os"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/durable"
)

const fileVersion = 1

// envelope is the identity's file. Unlike in the catalog's sealed files, the
// checksum covers the version. Damage here sets all data aside, so it must be
// told from the file of a newer program, which is only refused.
type envelope struct {
	Version  int             `json:"version"`
	Checksum uint32          `json:"checksum"`
	Content  json.RawMessage `json:"content"`
}

type content struct {
	Identity
	// Origin is what the file system says of the file itself. A copy says otherwise.
	Origin string `json:"origin"`
}

// Random returns a random number that is not 0, for a disk id or a nonce.
func Random() uint64 {
	var b [8]byte
	_, _ = rand.Read(b[:]) // It never fails.
	return max(binary.LittleEndian.Uint64(b[:]), 1)
}

// New returns the identity of a disk that holds nothing.
func New() *Identity {
	return &Identity{Disk: cluster.DiskID(Random())}
}

// Load reads the identity at path. If the file is a copy of the one that was
// saved, the disk is in doubt.
func Load(path string) (*Identity, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var file envelope
	var saved content
	err = json.Unmarshal(data, &file)
	if err != nil || file.Checksum != checksum(file.Version, file.Content) {
		return nil, fmt.Errorf("%w: %s fails its checksum", ErrStale, path)
	}
	if file.Version != fileVersion {
		return nil, fmt.Errorf("%s has version %d, and this program reads version %d", path, file.Version, fileVersion)
	}
	if err := json.Unmarshal(file.Content, &saved); err != nil {
		return nil, err
	}
	origin, err := originOf(path)
	saved.InDoubt = saved.InDoubt || origin != saved.Origin
	return &saved.Identity, err
}

func checksum(version int, content []byte) uint32 {
	return crc32.Update(uint32(version), crc32.IEEETable, content)
}

// Save durably replaces the identity at path.
func Save(path string, id Identity) error {
	return durable.Replace(path, 0o600, func(file *os.File) error { return write(file, id) })
}

func write(file *os.File, id Identity) error {
	origin, err := originOf(file.Name())
	if err != nil {
		return err
	}
	encoded, err := json.Marshal(content{Identity: id, Origin: origin})
	if err != nil {
		return err
	}
	sealed := envelope{Version: fileVersion, Checksum: checksum(fileVersion, encoded), Content: encoded}
	return json.NewEncoder(file).Encode(sealed)
}
