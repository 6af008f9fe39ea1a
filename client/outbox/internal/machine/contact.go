package machine

const (
	// firstPatience is for how long an answer shows that the cluster is in reach, counted from its request:
	// the device may have slept while the answer lay in a socket. It doubles on a link that is too slow for that.
	firstPatience, maxPatience = 5 * second, 80 * second
	// A token's last moments are so long, or a quarter of its life, and a second more for the nodes' clocks.
	// An id that is made then may find the token ended, and would age until the next one came.
	lastMoments = 5 * second
)

// contact is what the machine knows of the cluster. Nothing but a greeting is sent while it is out of touch.
type contact struct {
	// greeted says that a greeting was answered, and that no silence, refused token or other lineage has come since.
	greeted        bool
	shards, window int64
	lineage        string
	writable       bool
	// dead has the shards that the greeting called stuck, until they answer. A recovery would end their writes' ids as LOST, so those get none.
	dead map[int64]bool

	// A node read clusterTime between askedAt and heardAt.
	clusterTime, askedAt, heardAt int64
	patience                      int64
	// high is the highest seq that this opening has given or taken, or time that it was told.
	high int64
	// recorded is the highest id that the file knows a shard to have recorded. Cluster time has all but reached it.
	recorded int64

	// The token's last moments are from one cluster time to the other. Calls up to tokenCall had an earlier token.
	tokenFades, tokenEnds, tokenCall int64

	// greeting is the one under way. wanted says that a put waits for one.
	greeting *flight
	wanted   bool
	// missed counts the greetings in a row that failed, and refusal is why, if a node said so.
	missed, greetAt int64
	refusal         *Answer
}

// Token says that calls now carry another token, with these times, or with 0 for none.
func (m *Machine) Token(issued, expires int64) {
	m.tokenFades, m.tokenEnds = 0, 0
	if expires != 0 {
		m.tokenFades, m.tokenEnds = expires-min(lastMoments, max(expires-issued, 0)/4), expires+second
	}
	m.greeted, m.tokenCall, m.greetAt = false, m.lastCall, 0
	m.tellingUnder = ""
	for _, l := range m.lanes {
		l.retryAt, l.writes[0].stream.retryAt = 0, 0
	}
}

func (m *Machine) inTouch() bool { return m.greeted && m.now-m.askedAt <= m.patience }

// earliest and latest bound cluster time, which is steered by up to 1%.
func (m *Machine) earliest() int64 { return m.clusterTime + m.now - m.heardAt - (m.now-m.heardAt)/50 }
func (m *Machine) latest() int64   { return m.clusterTime + m.now - m.askedAt }

func (m *Machine) grace() int64 { return m.window / 15 }

// farAhead reports whether cluster time has stepped back since seq was made. A new id need not be above such a one.
func (m *Machine) farAhead(seq int64) bool { return seq > m.latest()+5*second+m.window/30 }

// above returns seq, or what follows other if that is no lower.
func (m *Machine) above(seq, other int64) int64 {
	if other < seq || m.farAhead(other) {
		return seq
	}
	return other + 1
}

func (m *Machine) nextSeq() int64 { return m.above(m.earliest(), m.high) }

func (m *Machine) raiseHigh(seq int64) {
	if m.farAhead(m.high) || seq > m.high && !m.farAhead(seq) {
		m.high = seq
	}
}

func (m *Machine) inLastMoments() bool {
	return m.latest() >= m.tokenFades && m.clusterTime < m.tokenEnds
}

func (m *Machine) greet() {
	wanted := m.wanted || len(m.entries) > 0
	m.wanted = false
	if wanted && m.inTouch() && m.inLastMoments() {
		m.greeted = m.earliest() < m.tokenEnds
		m.due(m.now + 250*millisecond)
	}
	if wanted && !m.inTouch() && m.greeting == nil && m.due(m.greetAt) {
		m.greeting = m.launch(Call{Kind: Greet, Client: m.own.name}, &flight{})
	}
}

func (m *Machine) greetingAnswered(f *flight, r *Reply) {
	if r == nil || r.Refusal != nil || r.Now == 0 || r.Shards == 0 || r.Window == 0 || r.Lineage == "" {
		m.missed++
		if m.refusal = nil; r != nil && refusesToken(r.Refusal, r) {
			m.refusal = r.Refusal
		}
		m.loseTouch()
		if f.id > m.tokenCall {
			m.greetAt = f.sentAt + m.pause(m.missed, m.refusal)
		}
		return
	}
	// A late answer may have outlasted a sleep. Only the next one is allowed longer.
	took := m.now - f.sentAt
	m.greeted, m.missed, m.refusal = f.id > m.tokenCall && took <= m.patience, 0, nil
	if took > m.patience/2 {
		m.patience = min(2*m.patience, maxPatience)
	} else if took <= firstPatience/2 {
		m.patience = firstPatience
	}
	m.window, m.lineage, m.writable = r.Window, r.Lineage, r.Writable
	m.dead = map[int64]bool{}
	for _, shard := range r.StuckShards {
		m.dead[shard] = true
	}
	if r.Shards != m.shards {
		m.regroup(r.Shards)
	}
	m.heard(f, r)
}

// heard takes the time from a reply that was no refusal.
func (m *Machine) heard(f *flight, r *Reply) {
	if r.Lineage != "" && r.Lineage != m.lineage {
		m.greeted = false
	} else if r.Now != 0 {
		if f.sentAt >= m.askedAt {
			m.clusterTime, m.askedAt, m.heardAt = r.Now, f.sentAt, m.now
		}
		m.noteStepBack()
		m.raiseHigh(r.Now)
	}
}

func (m *Machine) loseTouch() { m.greeted, m.limit = false, min(firstLimit, m.config.MaxInFlight) }

// garbled reports whether a is about a request that was damaged on its way. A node refuses a token before it reads the request.
func garbled(a *Answer, r *Reply) bool {
	unread := a.Checksum == "" && (a.Cause == "UNAUTHENTICATED" || a.Cause == "FORBIDDEN")
	return a.Outcome == "INVALID" && a.Checksum != r.Checksum && !unread
}

func refusesToken(a *Answer, r *Reply) bool {
	return a != nil && (a.Cause == "UNAUTHENTICATED" || a.Cause == "FORBIDDEN") && !garbled(a, r)
}
