package sink

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
)

func TestPagesComeToFitAnyDestination(t *testing.T) {
	for name, d := range map[string]struct {
		perByte time.Duration
		// entry is the size of the smallest page that nodes can make.
		entry, mostFailures int
	}{
		"quick":              {perByte: time.Microsecond},
		"slow":               {perByte: 100 * time.Microsecond},
		"very slow":          {perByte: 10 * time.Millisecond, mostFailures: 2},
		"with large entries": {perByte: time.Millisecond, entry: 300_000, mostFailures: 3},
	} {
		var pace Pace
		var asked []int
		failures := 0
		for range 100 {
			for len(asked) < 3 {
				asked = append(asked, max(pace.Size(), d.entry))
			}
			took, err := time.Duration(asked[0])*d.perByte, error(nil)
			if asked = asked[1:]; took >= pace.Time() {
				took, err, asked, failures = pace.Time(), context.DeadlineExceeded, nil, failures+1
			}
			require.Equal(t, err != nil, pace.Note(&api.ChangePage{More: true}, took, err), name)
		}
		require.LessOrEqual(t, failures, d.mostFailures, name)
		require.Equal(t, name == "quick", pace.Size() == api.MaxChangesSize, name)
	}
}
