package sim

import (
	"testing"
	"time"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/timeout"
)

// A node that has lost the time for want of peers has nothing to wait for, and its clients have better places to go.
func TestACutOffNodeSendsCallsAwayAtOnce(t *testing.T) {
	tell(t, 3, func(s script) {
		owner, _, _ := s.cast()
		s.isolate(owner, 5*time.Second)
		s.until("it has lost the time", func() bool { return owner.process.core.Now().Stale })
		sent := s.now
		read := s.submit(owner, recordRequest(s.keys[0]), nil, nil)
		s.Equal(api.Cause_NOT_SERVING, s.response(read).GetAnswer().GetCause())
		s.Less(s.now-sent, timeout.Heartbeat)
	})
}
