package hugepage

import (
	"fmt"
	"os"
	"runtime"
	"strings"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
)

// ForHeap rests on how Go manages its heap, which a new version may change.
func TestLaterAllocationsAreAdvised(t *testing.T) {
	if !givenOnRequest() {
		t.Skip("this system does not give huge pages on request")
	}
	ForHeap(4 * pieceSize)
	later := make([]byte, pieceSize)
	address := uintptr(unsafe.Pointer(&later[pieceSize/2]))

	mappings, err := os.ReadFile("/proc/self/smaps")
	require.NoError(t, err)
	inside, flags := false, ""
	for line := range strings.Lines(string(mappings)) {
		var start, end uintptr
		if _, err := fmt.Sscanf(line, "%x-%x", &start, &end); err == nil {
			inside = start <= address && address < end
		} else if inside && strings.HasPrefix(line, "VmFlags:") {
			flags = line
		}
	}
	require.Contains(t, strings.Fields(flags), "hg")
	runtime.KeepAlive(later)
}
