package audit_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/parcelwise/waybill/api"
)

// lives adds 1 to a record, and gives it so many seconds to live.
func (s *story) lives(when, total int, seconds uint32) {
	expire := &api.Op{Op: &api.Op_Expire{Expire: &api.Expire{TtlSeconds: seconds}}}
	deadline := &api.Result{Result: &api.Result_ExpiresAt{ExpiresAt: uint64(ms(when + 1000*int(seconds)).UnixMicro())}}
	s.send(when, write("a", when, "k", expire, add(1)), applied(deadline, total))
}

func (s *story) sees(when int, total int64) *api.Response {
	return s.read(when, "k", &api.Record{Counters: map[string]int64{"c": total}}).Response
}

func (s *story) misses(when int) {
	s.sees(when, 0).Response = &api.Response_NotFound{NotFound: &api.Empty{}}
}

func TestADeadlineExcusesOnlyAMissingRecordAfterIt(t *testing.T) {
	for name, c := range map[string]struct {
		then            func(*story)
		broken          bool
		expired, reborn int64
	}{
		"gone in time":       {then: func(s *story) { s.misses(9500) }, expired: 1},
		"gone late":          {then: func(s *story) { s.sees(12000, 1); s.misses(13000) }},
		"gone early":         {then: func(s *story) { s.misses(8500) }, broken: true},
		"gone though kept":   {then: func(s *story) { s.lives(5000, 2, 60); s.misses(11000) }, broken: true},
		"back again":         {then: func(s *story) { s.misses(11000); s.sees(12000, 1) }, broken: true},
		"doubled":            {then: func(s *story) { s.sees(9500, 2); s.misses(11000) }, broken: true},
		"lost before":        {then: func(s *story) { s.lives(5000, 1, 2); s.misses(11000) }, broken: true},
		"written after that": {then: func(s *story) { s.lives(11000, 1, 60) }, reborn: 1},
	} {
		t.Run(name, func(t *testing.T) {
			s := new(story)
			s.lives(0, 1, 10)
			c.then(s)
			report := s.audit(t)
			assert.Equal(t, c.broken, len(report.Broken()) > 0, report.Broken())
			if !c.broken {
				assert.Equal(t, [2]int64{c.expired, c.reborn}, [2]int64{report.Counts.Expired, report.Counts.Reborn})
			}
		})
	}
}
