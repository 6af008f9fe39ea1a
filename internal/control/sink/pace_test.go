package sink

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
)

func TestPagesComeToFitAnyDestination(t *testing.T) {
	filling := strings.Repeat("x", api.MaxChangesSize)
	for name, d := range map[string]struct {
		perByte, perPage time.Duration
		// entry is the size of the smallest page that nodes can make.
		entry, mostFailures int
	}{
		"quick":                         {perByte: time.Microsecond},
		"slow":                          {perByte: 100 * time.Microsecond},
		"very slow":                     {perByte: 10 * time.Millisecond, mostFailures: 2},
		"slow for each page":            {perPage: 21 * time.Second},
		"nearly too slow for each page": {perPage: 55 * time.Second},
		"too slow for each page":        {perPage: 110 * time.Second, mostFailures: 1},
		"with large entries":            {perByte: time.Millisecond, entry: 300_000, mostFailures: 3},
	} {
		var pace Pace
		var asked []int
		failures := 0
		for range 100 {
			for len(asked) < 3 {
				asked = append(asked, max(pace.Size(), d.entry))
			}
			took, err := d.perPage+time.Duration(asked[0])*d.perByte, error(nil)
			page := &api.ChangePage{More: true, Cursor: filling[:asked[0]]}
			if asked = asked[1:]; took >= pace.Time() {
				took, err, asked, failures = pace.Time(), context.DeadlineExceeded, nil, failures+1
			}
			require.Equal(t, err != nil, pace.Note(page, took, err), name)
		}
		require.LessOrEqual(t, failures, d.mostFailures, name)
		require.Equal(t, d.perByte <= time.Microsecond, pace.Size() == api.MaxChangesSize, name)
	}
}
