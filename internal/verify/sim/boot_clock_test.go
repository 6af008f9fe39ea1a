package sim

import (
	"testing"
	"time"

	"github.com/parcelwise/waybill/api"
)

// In these stories only processes stop. Their machines stay up, and count how long that lasts.

func TestAMachineThatStayedUpSeesThatTheClocksWentBack(t *testing.T) {
	tell(t, 3, func(s script) { s.recoverOnMendedClocks(killed) })
}

// recoverOnMendedClocks mends fast clocks while the survivor is down. They have passed its last time again when it starts.
func (s script) recoverOnMendedClocks(how ending) {
	s.restartAllOn(time.Minute)
	owner, _, survivor := s.cast()
	s.runFor(2 * time.Second)
	survivor.stop(how)
	for _, m := range s.machines {
		m.setClock(0)
	}
	s.runFor(58 * time.Second)
	late := s.cancelWithoutLineage(owner)
	s.recoverAndWait(survivor)
	s.Equal(api.Cause_LOST, s.ask(survivor, late.copy(), late).Cause)
}

func (s script) cancelWithoutLineage(owner *machine) *write {
	request := s.stamped(owner).request.CloneVT()
	request.Seq, request.Lineage = request.Seq+1, ""
	late := s.newWrite(request)
	s.Equal(api.Outcome_NOT_APPLIED, s.ask(owner, late.cancel(), late).Outcome)
	return late
}

// recoverAndWait returns once the time has reached ids that were a minute ahead.
func (s script) recoverAndWait(survivor *machine) {
	s.recoverFrom(survivor)
	s.runFor(75 * time.Second)
	s.rest()
}

func TestTokensThatEndInALongOutageStayEnded(t *testing.T) {
	tell(t, 3, script.endsTokensInALongOutage)
}

func (s script) endsTokensInALongOutage() {
	s.stopAll()
	s.runFor(7 * time.Minute)
	s.startAll()
	s.rest()
	for _, m := range s.machines {
		m.setClock(-time.Hour)
	}
	s.runFor(time.Second)
	s.tokensEndAt(-time.Second, time.Second/10)
}
