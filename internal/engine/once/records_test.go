package once

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/model/entry"
)

// Clients share seqs, and the ring laps thousands of times.
func TestRecordsNeverGiveAnothersAnswer(t *testing.T) {
	type client struct {
		latest  Place
		records []entry.Completion // by seq
	}
	random, records, hits := rand.New(rand.NewPCG(1, 2)), NewRecords(1500), 0
	var clients [4]client
	for range 100_000 {
		c := &clients[random.IntN(len(clients))]
		record := entry.Completion{Fingerprint: random.Uint64()}
		record.Answer = bytes.Repeat([]byte{byte(record.Fingerprint)}, 1+random.IntN(1<<random.IntN(10)))
		c.latest, c.records = records.Add(c.latest, uint64(len(c.records)), record), append(c.records, record)

		c = &clients[random.IntN(len(clients))]
		seq := max(len(c.records)-random.IntN(10), 0)
		if found := records.Find(c.latest, uint64(seq)); found != nil {
			require.Equal(t, c.records[seq], *found)
			hits++
		}
	}
	require.Greater(t, hits, 20_000)
}
