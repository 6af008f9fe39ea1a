// Package sealed stores small values so that any damage shows: a format
// version, then JSON inside gzip, which brings a checksum and a length.
package sealed

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/parcelwise/waybill/internal/base/durable"
)

// The versions are laid out alike. But programs of an older base format read only older versions,
// so they can't edit a map that this one wrote, and drop what they don't know.
const firstVersion, version = 1, 5

// MaxSize bounds a value, before and after compression.
const MaxSize = 64 << 20

// Encode seals v, which must be plain data.
func Encode(v any) []byte {
	buf := bytes.NewBuffer([]byte{version})
	zip := gzip.NewWriter(buf)
	if err := errors.Join(json.NewEncoder(zip).Encode(v), zip.Close()); err != nil {
		panic(err)
	}
	return buf.Bytes()
}

// Decode checks data and unpacks it into v.
func Decode(data []byte, v any) error {
	if len(data) == 0 || data[0] < firstVersion || data[0] > version {
		return errors.New("unknown format")
	}
	zip, err := gzip.NewReader(bytes.NewReader(data[1:]))
	if err != nil {
		return err
	}
	text, err := io.ReadAll(io.LimitReader(zip, MaxSize))
	if err != nil {
		return err
	}
	return json.Unmarshal(text, v)
}

// ReadJSON decodes the file at path into v.
func ReadJSON(path string, v any) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := Decode(data, v); err != nil {
		return fmt.Errorf("%s is damaged: %w", path, err)
	}
	return nil
}

// WriteJSON seals v into the file at path.
func WriteJSON(path string, v any) error { return Write(path, Encode(v)) }

// Write replaces the file at path with data that is sealed already.
func Write(path string, data []byte) error { return durable.WriteFile(path, data, 0o600) }
