package sim

import (
	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/engine/core"
)

// Mark is something rare that runs must reach, or their passing means little.
type Mark string

// Marks lists them all.
var Marks []Mark

func mark(name string) Mark {
	Marks = append(Marks, Mark(name))
	return Mark(name)
}

// What the simulator did.
var (
	AllCrashed        = mark("all nodes lost power")
	Zombie            = mark("a node was paused for 20 s")
	DiskEmptied       = mark("a disk was emptied")
	CopyRestored      = mark("an old copy was restored")
	BlocksRestored    = mark("a disk was rolled back without trace")
	FileSpoilt        = mark("a file was cut short or had a bit flipped")
	IdentitySpoilt    = mark("an identity was cut short")
	SnapshotFailed    = mark("a snapshot was lost")
	MoveUndone        = mark("a move was called back")
	Joined            = mark("a node joined")
	Drained           = mark("a node was drained")
	MinorityOutlasted = mark("writes went on while a minority stayed broken")
	Destroyed         = mark("a node was destroyed")
)

// What the nodes did.
var (
	OwnerChanged      = mark("a new term was won")
	JointGroup        = mark("a shard was between two sets of voters")
	SnapshotInstalled = mark("a snapshot was installed")
	SnapshotDeclined  = mark("a snapshot was declined")
	ReplicaDeleted    = mark("a removed replica was deleted")
	Checkpointed      = mark("a checkpoint finished")
	DiskFailed        = mark("a node stopped for a disk error")
	FailedInRecovery  = mark("a node stopped during recovery")
	StartedInDoubt    = mark("a node started in doubt")
	DoubtedLog        = mark("a node found the end of its log damaged")
	FoundStale        = mark("a node gave up a stale disk")
	SetAsideDropped   = mark("data that was set aside was deleted")
	Forwarded         = mark("a call was forwarded")
	Bounced           = mark("a forwarded call was sent back")
	Parked            = mark("a call was parked")
	Merged            = mark("parked copies were merged")
	Found             = mark("an owner asked the store for a record")
	StaleServed       = mark("a replica answered a stale read")
	StaleDeclined     = mark("a replica left a stale read to the owner")
	Replayed          = mark("a retry was answered from its record")
)

// storeMarks are those that only RealStoreSeeds reach.
var storeMarks = []Mark{HeadsMerged, RecordsMerged, CellDescended, Purged, StagingBroke, CutInStore, CutAfterCommit, TableSpoilt, ShardLost}

// What the real store did, and met.
const (
	HeadsMerged    Mark = "segments of heads were rewritten"
	RecordsMerged  Mark = "segments of completion records were rewritten"
	CellDescended  Mark = "a cell of segments was merged into a lower level"
	Purged         Mark = "erased records were purged"
	StagingBroke   Mark = "a snapshot broke off while it was being staged"
	CutInStore     Mark = "a process ended in the midst of a change to the store"
	CutAfterCommit Mark = "a change took effect, though its process never heard"
	TableSpoilt    Mark = "one of the store's files was spoilt"
	ShardLost      Mark = "a node started with a shard that a bad block had cost"
)

// What clients were told.
var (
	ReadServed     = mark("a strong read was served")
	Applied        = mark("APPLIED")
	Expired        = mark("EXPIRED")
	LookedUpLate   = mark("an outcome was looked up after EXPIRED")
	OutcomeNotKept = mark("an outcome was no longer kept")
	marksByCause   = causeMarks()
)

func causeMarks() map[api.Cause]Mark {
	marks := make(map[api.Cause]Mark)
	for _, cause := range []api.Cause{
		api.Cause_CONDITION_FAILED, api.Cause_CANCELLED, api.Cause_SUPERSEDED, api.Cause_NEVER_ARRIVED,
		api.Cause_CLOCK_AHEAD, api.Cause_WAITING, api.Cause_NO_OWNER, api.Cause_OVERLOADED,
		api.Cause_TIMED_OUT, api.Cause_NOT_SERVING, api.Cause_STILL_OPEN, api.Cause_ID_REUSED,
	} {
		marks[cause] = mark(cause.String())
	}
	return marks
}

func (w *world) reach(m Mark) { w.reached[m]++ }

func (w *world) reachByAnswer(a *attempt, answer *api.Answer) {
	switch lookUp := a.request.GetOutcome() != nil; {
	case answer.Outcome == api.Outcome_APPLIED && lookUp && a.write.expired:
		w.reach(LookedUpLate)
	case answer.Outcome == api.Outcome_APPLIED:
		w.reach(Applied)
	case answer.Outcome == api.Outcome_EXPIRED && lookUp:
		w.reach(OutcomeNotKept)
	case answer.Outcome == api.Outcome_EXPIRED:
		w.reach(Expired)
	default:
		w.reach(marksByCause[answer.Cause])
	}
}

func (w *world) reachByStats(s core.Stats) {
	w.reached[Forwarded] += int(s.Forwards)
	w.reached[Bounced] += int(s.Bounces)
	w.reached[Parked] += int(s.Parks)
	w.reached[Merged] += int(s.Merges)
	w.reached[StaleServed] += int(s.StaleServed)
	w.reached[StaleDeclined] += int(s.StaleDeclined)
	w.reached[Found] += int(s.Finds)
	w.reached[CaughtUpFromLongLog] += int(min(s.ReplayedBytes, 1))
	w.reached[Replayed] += int(s.Duplicates)
}
