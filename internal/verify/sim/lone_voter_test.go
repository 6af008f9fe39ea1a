package sim

import (
	"testing"
	"time"

	"github.com/parcelwise/waybill/api"
)

// A first cursor takes an entry. No peer's answer comes to have that proposed.
func TestLoneVoterGivesAFirstCursorAtOnce(t *testing.T) {
	tell(t, 1, func(s script) {
		m := s.machines[0]
		request := s.stamped(m).request.CloneVT()
		request.Seq, request.Key, request.Ops = request.Seq+1, feedKeys[0], request.Ops[:1]
		wr := s.newWrite(request)
		s.Equal(api.Outcome_APPLIED, s.ask(m, wr.copy(), wr).Outcome)
		s.runFor(time.Second)
		began, read := s.now, &api.HistoryRequest{Key: wr.request.Key, Field: wr.request.Ops[0].GetAppend().Field, Cursor: api.NewCursor}
		page := s.response(s.submit(m, &api.Request{Request: &api.Request_History{History: read}}, nil, nil)).GetHistory()
		s.Len(page.GetEvents(), 1)
		s.Less(s.now-began, 50*time.Millisecond)
	})
}
