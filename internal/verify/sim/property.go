package sim

import (
	"fmt"
	"time"
)

// Property is a promise that a run checks.
type Property string

// The promises to clients.
const (
	AtMostOnce       Property = "a write applies at most once"
	NothingLost      Property = "nothing acknowledged is lost"
	RightResults     Property = "results follow from the writes before"
	AnswersAgree     Property = "all final answers to an id agree"
	TrueRefusals     Property = "a write that was refused for good never applies"
	FullWindow       Property = "an id lasts for its window, and little longer"
	IssueOrder       Property = "a client's writes apply in issue order"
	StrongReads      Property = "a strong read reflects every acknowledged write"
	StaleReads       Property = "a stale read reflects every write that was acknowledged over max_stale before"
	SyncedOnMajority Property = "an acknowledged write is synced on a majority"
	OnTime           Property = "a record lasts until its deadline, and is then erased"
	TrueTime         Property = "a node tells the time of half of the nodes, while it hears them"
	TokensEnd        Property = "tokens end on time, and for good"
	FollowUpsOnce    Property = "each follow-up of an applied write is done once, and no other ever"
	FollowUpOrder    Property = "follow-ups from one shard to another keep their order"
	RefusedKept      Property = "a follow-up that cannot apply is listed until it is cleared"
	LossesListed     Property = "what a forced recovery has cost of follow-ups is listed, and nothing else"
	WholeCuts        Property = "at any one shard time, no follow-up is lost or ahead of its write"
	TrueCursors      Property = "a cursor names one history, and a reader who loses its place is told the truth"
	ReadersWoken     Property = "a read waits until there is an event, and no longer"
	OneReply         Property = "every call gets one reply, within 5 s"
)

// The promises inside the cluster.
const (
	OneOwner      Property = "a term has one owner"
	SameEntries   Property = "replicas apply the same entries"
	OneForward    Property = "no call is forwarded twice"
	HealthyDisks  Property = "a healthy disk is never declared stale"
	LastCopies    Property = "data set aside stays until it is replaced"
	TrueStore     Property = "the real store answers as its model does"
	Bounded       Property = "an owner keeps to the bound on pending bytes"
	TrueReadiness Property = "a node whose shard stays without an owner is not ready"
	TrueAllClear  Property = "a replica counts only if it has caught up and can vote, and a shard only if it serves"
	NoPanic       Property = "no node panics or fails without cause"
	Liveness      Property = "the cluster mends once faults stop"
)

// Failure is a broken promise.
type Failure struct {
	Property Property
	At       time.Duration
	Detail   string
}

func (f *Failure) Error() string {
	return fmt.Sprintf("at %v, broken: %s: %s", f.At, f.Property, f.Detail)
}

// violate ends the run.
func (w *world) violate(property Property, format string, args ...any) {
	w.failure = &Failure{Property: property, At: w.now, Detail: fmt.Sprintf(format, args...)}
	w.logf("%v", w.failure)
	panic(w.failure)
}
