package api

// A follow-up is plain if its operations are, and have no condition.

const (
	writeOpsField    = 5
	thenField        = 6
	followUpOpsField = 2
)

// NextFollowUp goes on from the last operation of a write or of its follow-up. It returns the next one's key, and More and
// Next are then for its operations. It returns nil after the last, and good says whether the write is still plain.
func (p *Plain) NextFollowUp() (key []byte, good bool) {
	r := &p.rest
	if r.end = len(r.data); r.at == r.end {
		return nil, true
	}
	if p.followUps++; p.followUps > MaxFollowUps || !r.enter(thenField) {
		return nil, false
	}
	return p.enterFollowUp()
}

func (p *Plain) enterFollowUp() (key []byte, good bool) {
	p.opsField, key = followUpOpsField, p.rest.bytes(1)
	return key, isName(key, MaxKeySize) && p.More()
}

// BeginQueued is Begin for a QueuedFollowUp.
func (p *Plain) BeginQueued(message []byte) (good bool) {
	*p = Plain{rest: fields{data: message, end: len(message)}}
	r := &p.rest
	p.Client, p.Seq = r.bytes(1), r.number(2)
	if !r.enter(3) || r.end != len(message) || r.end > maxPlainSize {
		return false
	}
	p.Key, good = p.enterFollowUp()
	return good && p.Seq >= minSeq && p.Seq <= maxSeq && isName(p.Client, MaxClientSize)
}

// PlainFollowUps appends the encoded follow-ups of a plain write to list.
func PlainFollowUps(list [][]byte, message []byte) [][]byte {
	var p Plain
	for p.Begin(message); p.More(); {
		p.rest.bytes(writeOpsField)
	}
	for p.rest.at < p.rest.end {
		list = append(list, p.rest.bytes(thenField))
	}
	return list
}

// FollowUpKey returns the key of an encoded follow-up that has passed Check.
func FollowUpKey(followUp []byte) []byte {
	r := fields{data: followUp, end: len(followUp)}
	return r.bytes(1)
}

// EncodeQueued returns the QueuedFollowUp for an encoded follow-up.
func EncodeQueued(client []byte, seq uint64, followUp []byte) []byte {
	const framing = 20
	buf := make([]byte, 0, len(client)+len(followUp)+framing)
	return appendBytes(appendNumber(appendBytes(buf, 1, client), 2, seq), 3, followUp)
}
