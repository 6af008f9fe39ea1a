package entry_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/model/entry"
)

func recode(data []byte) ([]byte, error) {
	r := entry.Read(data)
	recoded := entry.AppendTimes(nil, r.Times)
	for w := new(entry.Write); r.Next(w); {
		recoded = entry.AppendWrite(recoded, w)
	}
	return recoded, r.Err()
}

// No entry may panic the reader, and whatever it accepts must read the same when written again.
func FuzzEntry(f *testing.F) {
	times := entry.AppendTimes(nil, entry.Times{Time: 300, Horizon: 200, KeptFrom: 100})
	f.Add(times)
	whole := entry.AppendWrite(times, &entry.Write{
		Client: []byte("scanner"), Seq: 250, Completion: entry.Completion{Fingerprint: 1, Answer: []byte("answer")},
		Key: []byte("key"), Head: []byte("head"), Events: []entry.Event{{Field: []byte("h"), Position: 1, Text: []byte("text")}},
	})
	recoded, err := recode(whole)
	require.NoError(f, err)
	require.Equal(f, whole, recoded)
	f.Add(whole)

	f.Fuzz(func(t *testing.T, data []byte) {
		once, err := recode(data)
		if err != nil {
			return
		}
		twice, err := recode(once)
		require.NoError(t, err)
		require.Equal(t, once, twice)
	})
}
