package api

// A follow-up is plain if its operations are, and have no condition.

// NextFollowUp goes on from the last operation of a write or of its follow-up. It returns the next one's key, and More and
// Next are then for its operations. It returns nil after the last, and good says whether the write is still plain.
func (p *Plain) NextFollowUp() (key []byte, good bool) {
	r := &p.rest
	r.end = len(r.data)
	if !r.enter(writeThen) {
		p.Lineage, p.Strict = r.bytes(writeLineage), r.number(writeStrict) != 0
		return nil, r.at == r.end
	}
	if p.followUps++; p.followUps > MaxFollowUps {
		return nil, false
	}
	return p.enterFollowUp()
}

func (p *Plain) enterFollowUp() (key []byte, good bool) {
	p.opsField, key = followUpOps, p.rest.bytes(followUpKey)
	return key, isPlainKey(key) && p.More()
}

// BeginQueued is Begin for a QueuedFollowUp.
func (p *Plain) BeginQueued(message []byte) (good bool) {
	*p = Plain{rest: fields{data: message, end: len(message)}}
	r := &p.rest
	p.Client, p.Seq = r.bytes(queuedClient), r.number(queuedSeq)
	if !r.enter(queuedFollowUp) || r.end != len(message) || r.end > maxPlainSize {
		return false
	}
	p.Key, good = p.enterFollowUp()
	return good && p.Seq >= MinSeq && p.Seq <= MaxSeq && isName(p.Client, MaxClientSize)
}

// PlainFollowUps appends the encoded follow-ups of a plain write to list.
func PlainFollowUps(list [][]byte, message []byte) [][]byte {
	var p Plain
	p.Begin(message)
	for p.More() {
		p.rest.bytes(writeOps)
	}
	for followUp := p.rest.bytes(writeThen); followUp != nil; followUp = p.rest.bytes(writeThen) {
		list = append(list, followUp)
	}
	return list
}

// FollowUpKey returns the key of an encoded follow-up that has passed Check.
func FollowUpKey(followUp []byte) []byte {
	r := fields{data: followUp, end: len(followUp)}
	return r.bytes(followUpKey)
}

// EncodeQueued returns the QueuedFollowUp for an encoded follow-up.
func EncodeQueued(client []byte, seq uint64, followUp []byte) []byte {
	const framing = 20
	buf := make([]byte, 0, len(client)+len(followUp)+framing)
	buf = appendBytes(buf, queuedClient, client)
	buf = appendNumber(buf, queuedSeq, seq)
	return appendBytes(buf, queuedFollowUp, followUp)
}
