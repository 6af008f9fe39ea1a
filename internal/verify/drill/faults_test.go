package drill

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAFaultThatCouldNeverBeMadeIsRefused(t *testing.T) {
	d := &drill{Config: Defaults()}
	d.Faults = []string{"kill", "replicas"}
	_, err := d.chooseFaults()
	require.ErrorContains(t, err, "replicas needs a --duration")
}
