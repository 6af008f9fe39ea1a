package sim

import (
	"slices"
	"time"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/model/entry"
)

// All nodes run one program here. One whose map does not require the newest format stands for the last
// release, which may be what runs there. So nothing that needs that format may be sent or logged while there is one.

// UpgradeSeeds is the first of the seeds whose clients use follow-ups and feeds while the cluster is upgraded to them.
const UpgradeSeeds = FeedSeeds + ExpiringSeeds/10

// UpgradeMarks are what those seeds must reach.
var UpgradeMarks = []Mark{RefusedAsTooNew, UpgradeStraddled}

const (
	RefusedAsTooNew  Mark = "a request was refused, as its format was not in use"
	UpgradeStraddled Mark = "a node took a delivery before it had heard that the format was in use"
)

// finalizeUpgrade plays the operator's verb. It goes on amid faults, once all nodes answer.
func (w *world) finalizeUpgrade() {
	next := w.layout().Formats
	switch {
	case next.InUse == cluster.NewestFormat:
		return
	case next.Required < cluster.NewestFormat:
		next.Required = cluster.NewestFormat
	case !slices.ContainsFunc(w.machines, w.mayBeOld):
		next.InUse = cluster.NewestFormat
	}
	if next != w.layout().Formats {
		w.logf("the formats are %+v", next)
		w.edit(func(layout *cluster.Map) { layout.Formats = next })
	}
	w.after(w.dice.upTo(time.Second), w.finalizeUpgrade)
}

func (w *world) mayBeOld(m *machine) bool {
	return m.member && (m.process == nil || m.process.core.Map().Formats.Required < cluster.NewestFormat)
}

func (w *world) isUpgrading() bool { return w.layout().Formats.InUse < cluster.NewestFormat }

func needsNewestFormat(request *api.Request) bool {
	isNew := func(op *api.Op) bool { return op.GetTrim() != nil || op.GetSet() != nil || op.GetDelete() != nil }
	write, history := request.GetWrite(), request.GetHistory()
	return len(write.GetThen()) > 0 || slices.ContainsFunc(write.GetOps(), isNew) || request.GetDelivery() != nil ||
		request.GetRefused() != nil || history.GetLast() > 0 || history.GetWaitMillis() > 0 || history.GetCursor() != ""
}

func (w *world) checkFormatSent(from, to *machine, request *api.Request) {
	if w.isUpgrading() && needsNewestFormat(request) {
		w.violate(OldFormat, "%v sends %v to %v", from, request, to)
	}
	if request.GetDelivery() != nil && to.process != nil && to.process.core.Map().Formats.InUse < cluster.NewestFormat {
		w.reach(UpgradeStraddled)
	}
}

func (w *world) checkFormatLogged(l *ledger, logged *entry.Write) {
	// To every release, a note is a completion record like any other.
	if !w.isUpgrading() || logged.IsNote() {
		return
	}
	wr := w.writes[writeID{client: string(logged.Client), seq: logged.Seq}]
	if wr == nil && !logged.Erases() || wr != nil && len(logged.Key) > 0 && needsNewestFormat(wr.copy()) {
		w.violate(OldFormat, "shard %d logs %q for %q", l.shard, logged.Head, logged.Key)
	}
}

// refusedAsTooNew reports whether that is the answer. Such a node may have missed the upgrade's first step, but not its second.
func (w *world) refusedAsTooNew(a *attempt, response *api.Response) bool {
	if response.GetAnswer().GetCause() != api.Cause_MALFORMED {
		return false
	}
	if !needsNewestFormat(a.request) || a.process.core.Map().Formats.Required == cluster.NewestFormat {
		w.violate(OldFormat, "the %v is called malformed", a)
	}
	w.reach(RefusedAsTooNew)
	return true
}
