package drill

import (
	"errors"
	"os"
	"path/filepath"
	"time"

	"github.com/parcelwise/waybill/internal/base/sleep"
)

// replaceAfter is how long the cluster waits for a silent node, in a drill with fleetFaults.
const replaceAfter = 10 * time.Second

// fleetFaults plays a bad month in a fleet, in which faults overlap and no operator acts. After each of its three spells
// the cluster must regain all its copies by itself. Only the last spell has reboots: in format 8 a rebooted replica waits for
// a dead voter, and may wait for a dead node beside an empty disk. docs/known-issues.md lists both.
func (s *strike) fleetFaults() error {
	if err := s.ensureSpare(); err != nil {
		return err
	}
	s.fault.Outage = true // A majority is often down or starting.
	dead := s.victim()
	s.begin(dead)
	s.retire(dead)
	dead.Kill()
	if err := s.spell("a death", (*node).Restart, s.nap); err != nil {
		return err
	}
	emptied := s.anyOf(s.members())
	emptied.Kill()
	if err := errors.Join(wipe(emptied), emptied.Restart(), s.spell("an empty disk", (*node).Restart, s.nap)); err != nil {
		return err
	}
	if err := s.spell("reboots", s.reboot, s.reboot, (*node).Restart, s.nap); err != nil {
		return err
	}
	return s.admin(s.members(), "node", "remove", dead.Name)
}

// spell harms some nodes in quick succession, and then waits for the copies.
func (s *strike) spell(about string, harms ...func(*node) error) error {
	for range 3 + s.random.IntN(4) {
		harm := harms[s.random.IntN(len(harms))]
		if err := errors.Join(sleep.For(s.ctx, s.between(0, 4*time.Second)), harm(s.anyOf(s.members()))); err != nil {
			return err
		}
	}
	ended := time.Now()
	if err := s.awaitCopies(s.ctx); err != nil {
		return err
	}
	s.note("three copies %.1fs after %s", time.Since(ended).Seconds(), about)
	return s.cluster.WaitReady(s.ctx)
}

func (s *strike) nap(n *node) error {
	return errors.Join(n.Pause(), sleep.For(s.ctx, s.between(300*time.Millisecond, 3*time.Second)), n.Resume())
}

// reboot takes away the mark that the node has kept in its machine's memory.
func (s *strike) reboot(n *node) error {
	n.Kill()
	return errors.Join(os.RemoveAll(filepath.Join(s.memory, n.Name)), n.Restart())
}
