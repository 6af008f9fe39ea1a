package drill

import (
	"errors"
	"time"

	"github.com/parcelwise/waybill/internal/base/sleep"
	"github.com/parcelwise/waybill/internal/verify/drill/rig"
)

func (s *strike) stalledDisk() error { return s.spoilSyncs(rig.Stall, "stalled") }
func (s *strike) failedSync() error  { return s.spoilSyncs(rig.Fail, "failed") }

func (s *strike) spoilSyncs(how rig.SyncMode, fate string) error {
	n := s.victim()
	gate := s.machine(n).gate
	s.begin(n)
	gate.Set(how)
	err := s.hold()
	s.note("%d syncs %s", gate.Set(rig.Pass), fate)
	return err
}

// failedSyncAll catches an acknowledgement that rests on a failed sync. Power
// must go too, or the kernel would write the data out after all.
func (s *strike) failedSyncAll() error {
	s.fault.Outage = true
	s.begin(s.members()...)
	for _, n := range s.members() {
		s.machine(n).gate.Set(rig.Fail)
	}
	return errors.Join(sleep.For(s.ctx, time.Second), s.cutPower(s.members()...))
}

func (s *strike) fullDisk() error {
	n := s.victim()
	volume := s.machine(n).volume
	s.begin(n)
	// A node may write for a while to space that it holds already.
	for range 80 {
		if err := errors.Join(volume.Fill(), sleep.For(s.ctx, 100*time.Millisecond)); err != nil {
			return errors.Join(err, volume.Free())
		}
	}
	return volume.Free()
}

func (s *strike) powerLoss() error {
	n := s.victim()
	s.begin(n)
	return errors.Join(s.cutPower(n), s.hold())
}

func (s *strike) powerLossAll() error {
	s.fault.Outage = true
	s.begin(s.members()...)
	return s.cutPower(s.members()...)
}

func (s *strike) cutPower(nodes ...*node) error {
	for _, n := range nodes {
		_ = n.Pause() // It fails only for a node that is down already.
	}
	return together(nodes, func(n *node) error {
		volume := s.machine(n).volume
		err := volume.PowerOff()
		n.Kill()
		return errors.Join(err, volume.PowerOn())
	})
}
