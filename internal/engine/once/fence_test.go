package once

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/model/entry"
	"github.com/parcelwise/waybill/internal/storage/state"
)

func TestRowsOfTheFence(t *testing.T) {
	policy := Policy{Window: time.Minute}
	times := entry.Times{Time: 500, Horizon: 100, KeptFrom: 50, Lost: 200, Fence: 300}
	record := &entry.Completion{Answer: api.AppendMessage(nil, &api.Answer{Outcome: api.Outcome_APPLIED})}
	for name, c := range map[string]struct {
		attempt Attempt
		found   state.Found
		verdict Verdict
		lookUp  api.Outcome
	}{
		"a record outranks the fence":  {Attempt{Seq: 150}, state.Found{Record: record}, Recorded, api.Outcome_APPLIED},
		"lost":                         {Attempt{Seq: 199}, state.Found{}, Lost, api.Outcome_EXPIRED},
		"lost, before a later write":   {Attempt{Seq: 199}, state.Found{Latest: 400}, Lost, api.Outcome_EXPIRED},
		"lost, and past the window":    {Attempt{Seq: 99}, state.Found{}, Expired, api.Outcome_EXPIRED},
		"fenced":                       {Attempt{Seq: 299}, state.Found{}, Fenced, api.Outcome_NOT_APPLIED},
		"at the fence":                 {Attempt{Seq: 300}, state.Found{}, Fresh, api.Outcome_UNKNOWN},
		"after a fenced predecessor":   {Attempt{Seq: 400, After: 299}, state.Found{}, Fresh, api.Outcome_UNKNOWN},
		"after one that can yet apply": {Attempt{Seq: 400, After: 300}, state.Found{}, Waiting, api.Outcome_UNKNOWN},
	} {
		require.Equal(t, c.verdict, policy.Judge(c.attempt, times, c.found), name)
		require.Equal(t, c.lookUp, LookUp(c.attempt, c.found, times, times.KeptFrom).Outcome, name)
	}
	require.Equal(t, times, entry.Read(entry.AppendTimes(nil, times)).Times)
}
