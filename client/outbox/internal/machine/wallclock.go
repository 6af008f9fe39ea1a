package machine

// wallClock has the lowest and the highest epoch of this opening. Nobody knows which is right, so each is used where it makes a write younger.
type wallClock struct{ lowEpoch, highEpoch int64 }

// Clock gives the wall clock less `now`, which changes when that clock is set. It comes before each step's puts.
// If the clock was set forward, this opening's writes are dated anew, or the next would take them for that much older.
func (m *Machine) Clock(epoch int64) {
	m.lowEpoch = min(m.lowEpoch, epoch)
	if epoch-m.highEpoch < second {
		return
	}
	for _, e := range m.entries {
		if e.datedHere {
			e.Since += epoch - m.highEpoch
			m.changed[e.Number] = e
		}
	}
	m.highEpoch = epoch
}

func (m *Machine) ageOf(e *entry) int64 {
	if e.datedHere {
		return m.highEpoch + m.now - e.Since
	}
	return m.lowEpoch + m.now - e.Since
}
