package sim

import (
	"testing"
	"time"
)

// tokensEndAt demands that every node ends tokens by a time that is so far from true time, give or take.
func (s script) tokensEndAt(least, most time.Duration) {
	for _, m := range s.machines {
		if ahead := s.ahead(m.process.core.Witnessed()); ahead < least || ahead > most {
			s.violate(TokensEnd, "%v ends tokens by a time that is %v from the true one", m, ahead)
		}
	}
}

func TestOneSmallLeapEndsNoTokenEarly(t *testing.T) {
	tell(t, 3, func(s script) {
		s.machine(3).leap(700*time.Millisecond, true)
		s.runFor(400 * time.Millisecond)
		s.tokensEndAt(-time.Second, time.Second/10)
	})
}

// Tokens end in an outage, and after it. All wall clocks are then set back, and stay so.
func TestTokensEndForGood(t *testing.T) {
	tell(t, 3, func(s script) {
		_, _, away := s.cast()
		s.stopAll()
		s.runFor(time.Minute)
		s.restartAllOn(0)
		s.tokensEndAt(-time.Second, time.Second/10)
		away.stop(powerCut)
		for _, m := range s.machines {
			m.setClock(-time.Hour)
		}
		s.runFor(30 * time.Second)
		s.restartAllOn(-time.Hour)
		s.tokensEndAt(-5*time.Second, time.Second/10)

		s.wipe(away)
		away.start()
		s.runFor(5 * time.Second)
		s.tokensEndAt(-5*time.Second, time.Second/10)
	})
}

func TestFastClocksThatAreMendedEndNoToken(t *testing.T) {
	tell(t, 3, func(s script) {
		s.restartAllOn(400 * time.Second)
		s.runFor(time.Minute)
		for _, m := range s.machines {
			m.setClock(0)
		}
		s.runFor(5 * time.Second)
		s.tokensEndAt(-5*time.Second, time.Second/10)
	})
}
