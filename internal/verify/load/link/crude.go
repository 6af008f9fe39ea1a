package link

import (
	"time"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/client"
)

const crudeGap = 50 * time.Millisecond

// nagging has a crude client's open writes, in the order of their next resends.
// They share one timer: a timer and a goroutine for each copy would cost the
// load several times what the copy costs the cluster.
type nagging struct {
	writes []*write
	timer  *time.Timer
}

// nag starts the crude resends of w, or points them at the library's latest attempt.
func (t *Tap) nag(w *write, link client.Link, r *api.Request) {
	first := w.latest == nil
	w.link, w.latest = link, r.CloneVT()
	if !first {
		return
	}
	n := &t.nagging
	w.resendAt = time.Now().Add(crudeGap)
	n.writes = append(n.writes, w)
	switch {
	case n.timer == nil:
		n.timer = time.AfterFunc(crudeGap, t.resendDue)
	case len(n.writes) == 1:
		n.timer.Reset(crudeGap)
	}
}

func (t *Tap) resendDue() {
	t.mu.Lock()
	defer t.mu.Unlock()
	n, now := &t.nagging, time.Now()
	for len(n.writes) > 0 && !n.writes[0].resendAt.After(now) {
		w := n.writes[0]
		n.writes[0], n.writes = nil, n.writes[1:]
		if listed, _ := t.writes.Get(w.latest.GetWrite().Seq); !t.running || w.delivered || listed != w {
			continue
		}
		w.latest.Tag, w.resendAt = t.ownTag(), now.Add(crudeGap)
		t.sent(w.link, w.latest, now)
		t.resends++
		w.link.Send(w.latest)
		n.writes = append(n.writes, w)
	}
	if len(n.writes) > 0 {
		n.timer.Reset(time.Until(n.writes[0].resendAt))
	}
}
