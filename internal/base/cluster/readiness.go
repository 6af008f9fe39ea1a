package cluster

import "errors"

// Readiness is how far a node may be relied on.
type Readiness uint8

const (
	NotReady Readiness = iota
	// Retired nodes serve nobody, as another cluster has taken the place of theirs.
	Retired
	// Disputing nodes serve nobody, until an operator has decided about a rival map.
	Disputing
	// Spare nodes serve, but their stores are unchecked or some of their shards are stopped, and enough others can take the traffic.
	Spare
	// TakesTraffic is enough for a load balancer, but not for whoever waits to take another node away.
	TakesTraffic
	// Ready nodes serve, their replicas have caught up and vote, and so does their member of a catalog that works.
	Ready
)

// shortfall is why a node has got no further than some Readiness.
type shortfall struct {
	readiness Readiness
	reason    string
}

func (s shortfall) Error() string { return s.reason }

// Because returns a reason not to be Ready, from which ReadinessOf gives r.
func (r Readiness) Because(reason string) error { return shortfall{r, reason} }

// ReadinessOf returns what is left of a node's readiness, given its gravest reason not to be Ready, if any.
func ReadinessOf(reason error) Readiness {
	if reason == nil {
		return Ready
	}
	s, _ := errors.AsType[shortfall](reason)
	return s.readiness
}

// Serves reports whether a load balancer should send clients to the node.
func (r Readiness) Serves() bool { return r >= Spare }

// ErrRetired is why a node of a retired cluster is not ready.
var ErrRetired = Retired.Because("the cluster is retired")

// RetiredHeader comes with ErrRetired from /readyz, so that a caller that lacks the node's keys knows it for retired.
const RetiredHeader = "Waybill-Retired"

// Member is how a node's member of the catalog stands.
type Member uint8

const (
	// MemberVotes is for one that is not known to be at fault. The catalog may be down all the same.
	MemberVotes Member = iota
	// MemberSuspended is for such a one while a drill keeps it down.
	MemberSuspended
	// MemberInRepair is being replaced, or fails while the others work.
	MemberInRepair
	// NoMember means that the node knows of no seat of its own, has a member that has never voted, or can't repair it during a drill.
	NoMember
)

// FillsSeat reports whether the member will vote whenever the catalog works.
func (m Member) FillsSeat() bool { return m == MemberVotes || m == MemberSuspended }

// MayBeStarting reports whether the member could need nothing but a little time.
func (m Member) MayBeStarting() bool { return m == MemberVotes || m == MemberInRepair }
