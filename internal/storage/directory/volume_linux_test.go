package directory

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSerialsAreFoundThroughPartitionsAndStackedDevices(t *testing.T) {
	sys := t.TempDir()
	for name, text := range map[string]string{
		"vda/serial": "one", "vda/vda1/partition": "1\n", "nvme0n1/device/serial": "vol0123   \n", "sda/device/wwid": "naa.60\n", "vdb/serial": "", "dm-0/slaves/.keep": "",
	} {
		require.NoError(t, os.MkdirAll(filepath.Dir(filepath.Join(sys, name)), 0o755))
		require.NoError(t, os.WriteFile(filepath.Join(sys, name), []byte(text), 0o644))
	}
	for link, to := range map[string]string{"254:1": "vda/vda1", "dm-0/slaves/a": "../../nvme0n1", "dm-0/slaves/b": "../../vda/vda1"} {
		require.NoError(t, os.Symlink(to, filepath.Join(sys, link)))
	}
	require.NoError(t, os.Remove(filepath.Join(sys, "dm-0/slaves/.keep")))
	for device, serials := range map[string][]string{"254:1": {"one"}, "sda": {"naa.60"}, "dm-0": {"vol0123", "one"}, "vdb": nil, "0:35": nil} {
		require.Equal(t, serials, serialsOf(filepath.Join(sys, device)), device)
	}
}
