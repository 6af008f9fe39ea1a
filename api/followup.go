package api

// followUp returns the size of its events.
func (c *checker) followUp(f *FollowUp) (size int) {
	c.name("a follow-up's key", f.GetKey(), MaxKeySize)
	if IsClaim(f.GetKey()) {
		c.refuse(Cause_MALFORMED, "a follow-up can't change an outbox's claims")
	}
	if len(f.GetOps()) == 0 {
		c.refuse(Cause_MALFORMED, "a follow-up's ops is empty: give at least one, such as add or append")
	}
	if size = c.ops(f.GetOps()); size > MaxFollowUpSize {
		c.refuse(Cause_TOO_LARGE, "a follow-up's events come to %d bytes, and the limit is %d", size, MaxFollowUpSize)
	}
	for _, op := range f.GetOps() {
		if op.hasCondition() {
			c.refuse(Cause_MALFORMED, "a follow-up can have no condition, as its write has been answered by then: "+
				"leave out move, min and max")
		}
	}
	return size
}

func (op *Op) hasCondition() bool {
	add := op.GetAdd()
	return op.GetMove() != nil || add != nil && (add.Min != nil || add.Max != nil)
}

// Check returns an INVALID answer if no write could have had q, and nil otherwise.
func (q *QueuedFollowUp) Check() *Answer {
	var c checker
	c.id(q.Client, q.Seq)
	if q.Lock != nil {
		c.part(q.FollowUp.GetKey(), q.FollowUp.GetOps())
	} else {
		c.followUp(q.FollowUp)
	}
	return c.refusal
}

// CheckFromNode is Check for a request that a node may have made itself.
func (r *Request) CheckFromNode() *Answer {
	switch body := r.Request.(type) {
	case *Request_Refused, *Request_Import: // The owner checks an import's pieces.
		return nil
	case *Request_History:
		if h := body.History; h.GetField() == "" { // It wants all the histories of its record.
			return (&RecordsRequest{Keys: []string{h.GetKey()}, Last: h.GetLast()}).Check()
		}
	case *Request_Delivery:
		if n := len(body.Delivery.GetNumbers()); n != len(body.Delivery.GetFollowUps()) || n != len(body.Delivery.GetTerms()) {
			return Refusal(Cause_MALFORMED, "a delivery needs a number and a term for each follow-up")
		}
		return nil
	}
	return r.Check()
}
