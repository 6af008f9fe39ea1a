package machine

// PutWait is how long a put may wait for an answer that would give it an id, and so spare it a claim.
const PutWait = 250 * millisecond

// lateClaim is well under the 4 s after which a node first calls a shard stuck.
const lateClaim = second

// maxClaims bounds what a restart must read: after so many, new writes get a new stream.
const maxClaims = 1000

// ShouldWait reports whether such an answer is on its way. The driver asks again after each event, for up to [PutWait].
func (m *Machine) ShouldWait(now int64, key string) bool {
	m.now = now
	if l := m.lanes[m.shardOf(key)]; l != nil && !l.writes[len(l.writes)-1].hasID() {
		// Without this wait, a busy key would need claims for ever once it had needed one.
		last := l.writes[len(l.writes)-1]
		return last.claimed && last.stream == m.own && now-last.stream.claimedAt < PutWait
	}
	if m.inTouch() || m.missed > 0 {
		return false
	}
	m.wanted = true
	return m.greeting == nil || now-m.greeting.sentAt < PutWait
}

// Put queues a write, whose parts have the keys in with. The next step saves it.
func (m *Machine) Put(now, number int64, key string, with []string, size int64) {
	m.now = now
	// If the record's shard is dead, only the writes that are queued already need wait for it.
	if m.own.claims >= maxClaims || m.own.trouble != nil && m.own.trouble.Stuck {
		m.own = m.newStream()
	}
	shard := m.shardOf(key)
	e := &entry{stream: m.own, isNew: true, Write: Write{
		Number: number, Key: key, With: with, Size: size, Stream: m.own.name, Lineage: m.lineage,
		Since: m.config.Epoch + now, Heard: m.recorded,
	}}
	e.setFloor(m.own.floors[shard])
	mayHaveID := false
	if m.inTouch() && m.writable && !m.inLastMoments() && m.used-m.lateWeight() < m.limit+m.spareFor(m.lanes[shard]) && !m.dead[shard] {
		l := m.lanes[shard]
		mayHaveID = l == nil || l.writes[0].stream == m.own && len(l.ids()) == len(l.writes) && m.takesIDs(l)
	}
	if m.enqueue(e); mayHaveID && !m.wouldCross(e) {
		e.Seq = m.nextSeq()
		m.high = e.Seq
		m.used += e.weight()
	}
	m.changed[number] = e
}

// lateWeight is that of the claims that are late. Their shard may be dead, and a put that they kept from an id would wait for it too.
func (m *Machine) lateWeight() (weight int64) {
	for _, f := range m.flights {
		if f.kind == Claim && m.now-f.sentAt > lateClaim {
			weight += weightOf(f.entries)
		}
	}
	return weight
}

// takesIDs reports whether new ids would expire, or be fenced, together with those that l has.
func (m *Machine) takesIDs(l *lane) bool {
	if l.inTrouble() || m.dead[l.shard] {
		return false
	}
	seq := m.nextSeq()
	for _, e := range l.ids() {
		if e.answer != nil && isDecision(e.answer) {
			continue // The next step ends it. A busy driver has puts before that.
		}
		if e.answer != nil || e.invalid != nil || e.expired || e.isListed() ||
			e.Lineage != m.lineage || e.Seq >= seq || seq-e.Seq > m.grace()/2 {
			return false
		}
	}
	return true
}
