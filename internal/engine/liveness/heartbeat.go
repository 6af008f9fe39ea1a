package liveness

import (
	"time"

	"github.com/parcelwise/waybill/internal/base/codec"
	"github.com/parcelwise/waybill/internal/engine/clock"
	"github.com/parcelwise/waybill/internal/storage/identity"
)

// Heartbeat heads every packet between two nodes.
type Heartbeat struct {
	// Mark is the sender's own.
	Mark identity.Mark
	// Witnessed is the receiver's latest mark, as the sender remembers it.
	Witnessed identity.Mark
	// Cleared is the last Witnessed that the sender got and lived up to.
	Cleared identity.Mark

	// Sent is the sender's monotonic time. Ack is the latest Sent that it got
	// from the boot in Witnessed, which shows that traffic flows both ways now.
	Sent, Ack time.Duration
	// Watching asks for heartbeats in return.
	Watching bool

	Condition
	Clock clock.Reading
}

// Condition is what a node says of itself.
type Condition struct {
	// Fit means that its disk syncs and that it knows cluster time.
	Fit bool
	// Slow means that its disk has lately been slow to sync. Peers are told only while it is Fit.
	Slow bool
	// Ready means that its replicas have caught up, so it can take shards over.
	Ready bool
	// Leaving means that it is about to stop.
	Leaving bool
}

// Fit and Slow share one number, in which older nodes take anything but 0 for Fit.
const (
	unfit uint64 = iota
	fit
	fitButSlow
)

func (c Condition) fitness() uint64 {
	switch {
	case !c.Fit:
		return unfit
	case c.Slow:
		return fitButSlow
	}
	return fit
}

func readCondition(r *codec.Reader) Condition {
	fitness := r.Uint()
	return Condition{Fit: fitness != unfit, Slow: fitness == fitButSlow, Ready: r.Bool(), Leaving: r.Bool()}
}

// Append appends the heartbeat's encoding to buf.
func (h *Heartbeat) Append(buf []byte) []byte {
	buf = h.Mark.Append(buf)
	buf = h.Witnessed.Append(buf)
	buf = h.Cleared.Append(buf)
	buf = codec.AppendUint(buf, h.Sent)
	buf = codec.AppendUint(buf, h.Ack)
	buf = codec.AppendBool(buf, h.Watching)
	buf = codec.AppendUint(buf, h.fitness())
	buf = codec.AppendBool(buf, h.Ready)
	buf = codec.AppendBool(buf, h.Leaving)
	buf = codec.AppendFixed(buf, h.Clock.Wall)
	buf = codec.AppendFixed(buf, h.Clock.Cluster)
	return codec.AppendFixed(buf, h.Clock.Logged)
}

// ReadHeartbeat reads what Append wrote.
func ReadHeartbeat(r *codec.Reader) Heartbeat {
	return Heartbeat{
		Mark:      identity.ReadMark(r),
		Witnessed: identity.ReadMark(r),
		Cleared:   identity.ReadMark(r),
		Sent:      time.Duration(r.Uint()),
		Ack:       time.Duration(r.Uint()),
		Watching:  r.Bool(),
		Condition: readCondition(r),
		Clock:     clock.Reading{Wall: r.Fixed(), Cluster: r.Fixed(), Logged: r.Fixed()},
	}
}
