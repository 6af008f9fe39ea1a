package owner

import (
	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/model/record"
	"github.com/parcelwise/waybill/internal/storage/state"
)

// A read of a history that names no field is the port's own, for /v1/records. It gives a record
// with the newest events of all its histories, as of one moment, and in the room of one page.

// readWithEvents starts again if a history is replaced or trimmed while the store is read.
func (o *Owner) readWithEvents(t *task, head []byte) {
	whole := record.ShowWithPages(t.call.History().Key, head, o.applied.Times.Skipped, t.call.History().Last)
	pages := record.ManyPages(whole)
	if pages > len(whole.Events)+api.MaxPageEvents/api.DefaultPageEvents && t.call.HasSmallPage() {
		o.readmit(o.tasks.finish(t)) // No small page holds so many events, and they would be read twice.
		return
	}
	var losses []func() loss
	for field := range whole.Events {
		losses = append(losses, o.watchLosses(historyID{t.call.Brief().KeyID, field}))
	}
	var gapped bool
	check := o.checkPage(t.call)
	read := func(store state.Reader) (err error) {
		gapped, err = state.FillPages(store, o.shard, whole)
		for _, page := range whole.Events {
			page.Events = check.keep(page.Events)
		}
		return err
	}
	done := func() {
		worst := intact
		for _, lost := range losses {
			worst = max(worst, lost())
		}
		switch {
		case t.answered():
		case worst == replaced || worst == trimmed && gapped:
			o.read(t)
		case check.overran:
			o.readmit(o.tasks.finish(t))
		default:
			o.reply(t, &api.Response{Response: &api.Response_WithEvents{WithEvents: whole}})
		}
	}
	if pages == 0 {
		o.load(read, done)
	} else {
		o.env.LoadLong(o.shard, t.call.Sender, pages, func() bool { return !o.resigned && !t.answered() }, read, o.unlessResigned(done))
	}
}
