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
		// Those calls were to another shard. Others may have been answered meanwhile.
		elsewhere, othersServe, wrong bool
	}{
		"calm":                         {between: s - 1, by: s, wrong: true},
		"a stall":                      {between: 5 * s, by: 5 * s, othersServe: true},
		"more than the stall":          {between: 5 * s, by: 6500 * time.Millisecond, wrong: true},
		"brought forward":              {between: 5 * s, by: -s, wrong: true},
		"the rest of an earlier stall": {before: 9 * s, by: s},
		"more of an earlier stall":     {before: 9 * s, by: 2500 * time.Millisecond, wrong: true},
		"a later stall":                {after: 9 * s, by: s, wrong: true},
		"a stall of another shard":     {between: 5 * s, by: s, elsewhere: true, othersServe: true, wrong: true},
		"a stall of all":               {between: 5 * s, by: 5 * s, elsewhere: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			l, findings, random := newLedger(Config{LiveParcels: 1, Counters: 1, KeepParcels: time.Hour})
			w := l.Begin(Scan, random)
			target, called := w.Target, w.Target
			if c.elsewhere {
				called = l.Pick(Count, random)
				assert.NotEqual(t, l.shardOf(target), l.shardOf(called))
			}
			call := func(wait time.Duration) {
				time.Sleep(s)
				for range 100 {
					if time.Sleep(wait / 100); c.othersServe {
						l.Took(target, 0)
					}
				}
				l.Took(called, wait)
				time.Sleep(s)
			}
			call(c.before)
			var parcel stored
			for scan := range uint64(ScansPerParcel) {
				if scan > 0 {
					w = l.Begin(Scan, random)
				}
				id := client.ID{Client: "hub", Seq: scan + 1}
				l.Applied(w, id, parcel.apply(id, l.Ops(w), time.Hour))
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
