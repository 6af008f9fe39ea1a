package test

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/verify/devcluster"
)

func TestAnExportNeedsFewerFilesThanItHasShards(t *testing.T) {
	const records = 400
	c, dir := start(t, devcluster.Config{Nodes: 1, Shards: 256}), t.TempDir()
	for i := range records {
		c.collect(c.Node("n1"), fmt.Sprint("parcel/", i))
	}
	begin(t, nil, "backup", "--to", dir, c.addr()).succeeds()

	var said bytes.Buffer
	export := exec.CommandContext(t.Context(), "sh", "-c", `ulimit -n 128 && exec "$@"`, "sh", binary, "export", "--from", dir, "--scratch", t.TempDir())
	export.Env, export.Stderr = append(os.Environ(), "GOMAXPROCS=1"), &said // One scratch store.
	lines, err := export.Output()
	require.NoError(t, err, said.String())
	require.Equal(t, records, bytes.Count(lines, []byte("\n")))
}
