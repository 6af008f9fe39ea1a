package membership

// A voter that has long been away is sidelined. It keeps its vote, so Raft's majorities stay
// what they were. But no leader sends it entries: shard/sideline.go says what that is good for.

// reinstate comes before any other step, as the shard can't use the voter until then.
func (s *Situation) reinstate() Step {
	for _, m := range s.Group.Members {
		if m.Sidelined && s.Presence(m) == Present {
			return s.change(func(g *Group) { g.member(m.ID).Sidelined = false })
		}
	}
	return Step{}
}

func (s *Situation) sideline() Step {
	for _, m := range s.Group.Members {
		rest := func(other Member) bool { return other.ID != m.ID && !other.Sidelined && s.isUp(other) }
		if m.Votes() && !m.Sidelined && s.Presence(m) == LongAway && s.Group.HasMajority(rest) {
			return s.change(func(g *Group) { g.member(m.ID).Sidelined = true })
		}
	}
	return Step{}
}

// Presence is what the voters have seen of a member.
type Presence uint8

// A member is Present if any voter finds it live, and LongAway only if all agree.
const (
	Away Presence = iota
	LongAway
	Present
)
