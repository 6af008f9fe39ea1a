package catalog

import (
	"os"
	"path/filepath"

	"github.com/parcelwise/waybill/internal/control/catalog/sealed"
)

// Salvage makes the folder to, with the first sound map in the others, if any. The
// member's files are left behind: it may have forgotten its votes, so it joins anew.
func Salvage(to string, from ...string) error {
	if err := makeDir(to); err != nil {
		return err
	}
	for _, dir := range from {
		data, _ := os.ReadFile(filepath.Join(dir, mapName)) // Without one, the node asks the others.
		if _, err := decodeState(data); err == nil {
			return sealed.Write(filepath.Join(to, mapName), data)
		}
	}
	return nil
}
