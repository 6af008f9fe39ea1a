package devcluster

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCPUsAreDealtOnlyIfTheyDivideEvenly(t *testing.T) {
	for list, want := range map[string]string{
		"0-11":        "0,1,2,3/4,5,6,7/8,9,10,11",
		"0-2,8,10-11": "0,1/2,8/10,11",
		"0-7":         "0-7",
		"0-2":         "0-2",
		"0-5/6-11":    "0-5/6-11",
		"0-11:2":      "0-11:2",
		"":            "",
	} {
		config := Config{Nodes: 3, CPUs: list}
		config.DealCPUs()
		require.Equal(t, want, config.CPUs)
	}
}
