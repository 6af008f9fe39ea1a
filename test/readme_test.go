package test

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/verify/devcluster"
)

// TestReadme runs the README's commands as they stand, but on free ports and with the program already built.
func TestReadme(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("curl"); err != nil {
		t.Skip("the README needs curl")
	}
	ports, err := devcluster.ReservePorts(3)
	require.NoError(t, err)
	defer ports.Release()

	page, err := os.ReadFile("../README.md")
	require.NoError(t, err)
	tryIt, _, _ := strings.Cut(string(page), "To run the tests:")
	dev := fmt.Sprintf("waybill dev --port %d >dev.log 2>&1 &\n", ports.First) +
		// As after Ctrl-C, the nodes must have ended before their directory is removed.
		"trap \"kill $! && wait $! || true\" EXIT\n" +
		"until grep -q Ready dev.log; do kill -0 $!; sleep 0.1; done"
	tryIt = strings.NewReplacer(
		"go run ./cmd/waybill dev", dev,
		"7400", fmt.Sprint(ports.First), "7410", fmt.Sprint(ports.First+10), "7420", fmt.Sprint(ports.First+20),
	).Replace(tryIt)
	runPage(t, "", codeBlock.FindAllStringSubmatch(tryIt, -1))
}
