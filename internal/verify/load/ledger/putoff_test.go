package ledger

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/parcelwise/waybill/client"
)

func TestOnlyStallsPutADeadlineOff(t *testing.T) {
	const s = time.Second
	for name, c := range map[string]struct {
		// Calls took so long before the deadline was set, after that, and after the read.
		before, between, after, by time.Duration
		wrong                      bool
	}{
		"calm":                          {between: s - 1, by: s, wrong: true},
		"a stall":                       {between: 5 * s, by: 8 * s},
		"more than the stall":           {between: 5 * s, by: 9 * s, wrong: true},
		"brought forward":               {between: 5 * s, by: -s, wrong: true},
		"the rest of an earlier stall":  {before: 9 * s, by: 2 * s},
		"the whole of an earlier stall": {before: 9 * s, by: 3 * s, wrong: true},
		"a later stall":                 {after: 9 * s, by: s, wrong: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			l, findings, random := newLedger(Config{LiveParcels: 1, Counters: 1, KeepParcels: time.Hour})
			call := func(wait time.Duration) {
				time.Sleep(s + wait)
				l.Took(wait)
				time.Sleep(s)
			}
			call(c.before)
			var parcel stored
			var target Target
			for scan := range uint64(ScansPerParcel) {
				w, id := l.Begin(Scan, random), client.ID{Client: "hub", Seq: scan + 1}
				l.Applied(w, id, parcel.apply(id, l.Ops(w), time.Hour))
				target = w.Target
			}
			call(c.between)
			parcel.expires += uint64(c.by.Microseconds())
			l.EndRead(l.BeginRead(target), parcel.record())
			call(c.after)
			l.CheckPutOffs()
			assert.Equal(t, c.wrong, findings.Wrong().Count > 0, name)
		})
	}
}
