package audit_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/verify/audit"
	"github.com/parcelwise/waybill/internal/verify/trace"
)

// loadBag adds to the counter of "truck", with a part that adds to that of "bag".
func loadBag(client string, when int) *api.WriteRequest {
	w := write(client, when, "truck", add(1))
	w.With = []*api.Part{{Key: "bag", Ops: []*api.Op{add(1)}}}
	return w
}

func appliedWith(own, part int) *api.Response {
	response := applied(own)
	response.GetAnswer().With = []*api.PartResults{{Results: applied(part).GetAnswer().Results}}
	return response
}

// overload is loadBag with a part whose condition always fails.
func overload(client string, when int) *api.WriteRequest {
	w := loadBag(client, when)
	w.With[0].Ops[0].GetAdd().Max = new(int64(0))
	return w
}

func failedOn(totalOfPart int) *api.Response {
	response := refusal(api.Cause_CONDITION_FAILED)
	answer := response.GetAnswer()
	answer.FailedPart, answer.FailedOp, answer.Current = new(uint32), new(uint32), applied(totalOfPart).GetAnswer().Results[0]
	return response
}

func count(total int64) *api.Record { return &api.Record{Counters: map[string]int64{"c": total}} }

// Each story is told twice: as an honest store would, and with one lie.
func TestBrokenWritesWithPartsAreFound(t *testing.T) {
	for name, test := range map[string]struct {
		breaks audit.Promise
		tell   func(s *story, lie int)
	}{
		"a part is lost": {audit.Saved, func(s *story, lie int) {
			s.send(0, loadBag("a", 0), appliedWith(1, 1))
			s.read(10, "bag", count(int64(1-lie))).Kind = trace.Final
		}},
		"a part is doubled": {audit.Once, func(s *story, lie int) {
			s.send(0, loadBag("a", 0), appliedWith(1, 1))
			s.read(10, "bag", count(int64(1+lie)))
		}},
		"a part of a refused write applies": {audit.NeverApplied, func(s *story, lie int) {
			s.send(0, loadBag("a", 0), refusal(api.Cause_CANCELLED))
			s.read(10, "bag", count(int64(lie)))
		}},
		"a reader sees half of a write": {audit.Atomic, func(s *story, lie int) {
			s.send(0, loadBag("a", 0), appliedWith(1, 1)).Received = ms(100)
			s.read(10, "truck", count(1))
			s.read(20, "bag", count(int64(1-lie)))
		}},
		"two writes have two orders": {audit.Atomic, func(s *story, lie int) {
			s.send(0, loadBag("a", 0), appliedWith(1, 1+lie)).Received = ms(100)
			s.read(10, "truck", count(1))
			s.send(20, loadBag("b", 20), appliedWith(2, 2-lie))
		}},
		"a look-up has other results": {audit.SameAnswer, func(s *story, lie int) {
			s.send(0, loadBag("a", 0), appliedWith(1, 1))
			s.lookUp(10, loadBag("a", 0), appliedWith(1, 1+lie))
		}},
		"a part fails a condition that holds": {audit.Linearizable, func(s *story, lie int) {
			w, failed := loadBag("a", 0), refusal(api.Cause_CONDITION_FAILED)
			w.With[0].Ops[0].GetAdd().Max, failed.GetAnswer().FailedPart = new(int64(lie)), new(uint32)
			s.send(0, w, failed)
		}},
		"a part is told a total that its record never had": {audit.Linearizable, func(s *story, lie int) {
			s.send(0, loadBag("a", 0), appliedWith(1, 1))
			s.send(10, overload("b", 10), failedOn(1+lie))
		}},
		"a look-up is told another total": {audit.SameAnswer, func(s *story, lie int) {
			s.send(0, overload("a", 0), failedOn(0))
			s.lookUp(10, overload("a", 0), failedOn(lie))
		}},
	} {
		var honest, lying story
		test.tell(&honest, 0)
		test.tell(&lying, 1)
		require.Empty(t, honest.audit(t).Broken(), name)
		require.Positive(t, lying.audit(t).Verdicts[test.breaks].Violations, name)
	}
}

func TestAStaleReadMayShowHalfOfAWrite(t *testing.T) {
	var s story
	s.send(0, loadBag("a", 0), appliedWith(1, 1)).Received = ms(100)
	s.read(10, "truck", count(1))
	s.read(50, "bag", count(0)).Request.GetRecord().MaxStaleMillis = 1
	require.Empty(t, s.audit(t).Broken())
}
