package machine

// flight is a call under way.
type flight struct {
	id, sentAt int64
	kind       string
	call       Call
	// entries has the writes of its items, or of its claim. lanes has the lane of each item.
	entries []*entry
	lanes   []*lane
	// stream is that of a claim or a read.
	stream *stream
	// ended is the stream of a cancel that stands in for a farewell.
	ended *stream
	// apart says that it is for lanes in trouble.
	apart bool
}

func (m *Machine) launch(call Call, f *flight) *flight {
	m.lastCall++
	call.ID = m.lastCall
	f.id, f.sentAt, f.kind, f.call = call.ID, m.now, call.Kind, call
	m.flights[f.id] = f
	m.out.Calls = append(m.out.Calls, call)
	f.occupy(true)
	return f
}

// land returns the call with this id, which is then no longer under way, or nil.
func (m *Machine) land(id int64) *flight {
	f := m.flights[id]
	if f == nil {
		return nil
	}
	delete(m.flights, id)
	f.occupy(false)
	if f == m.greeting {
		m.greeting = nil
	}
	return f
}

func (f *flight) occupy(busy bool) {
	for _, l := range f.lanes {
		l.busy = busy
	}
	if f.stream != nil {
		f.stream.busy = busy
		for _, e := range f.entries {
			e.claimed = busy
		}
	}
}

// Answered ends a call, with nil for silence.
func (m *Machine) Answered(now, id int64, r *Reply) {
	m.now = now
	f := m.land(id)
	if f == nil {
		return
	}
	if f.kind == Greet {
		m.greetingAnswered(f, r)
		return
	}
	answers := answersOf(f, r)
	for _, a := range answers {
		if refusesToken(a, r) {
			m.greeted = false
		}
	}
	if r == nil && !f.apart {
		m.loseTouch()
	} else if r != nil && r.Refusal == nil {
		m.heard(f, r)
	}
	switch f.kind {
	case Claim:
		m.claimAnswered(f, answers[0])
	case Read:
		m.readAnswered(f, r, answers[0])
	default:
		m.itemsAnswered(f, answers)
	}
}

// answersOf returns an answer for each item, or one for a call that has none. Each is nil if it counts as silence.
func answersOf(f *flight, r *Reply) []*Answer {
	answers := make([]*Answer, max(len(f.call.Items), 1))
	if r == nil {
		return answers
	}
	for i := range answers {
		a := r.Refusal
		if a == nil && len(r.Answers) == len(answers) {
			a = &r.Answers[i]
		}
		// A batch that is malformed as a whole does not say which write is.
		blamesAll := a != nil && a == r.Refusal && a.Outcome == "INVALID" && len(answers) > 1 && !refusesToken(a, r)
		if a != nil && !garbled(a, r) && !blamesAll {
			answers[i] = a
		}
	}
	return answers
}
