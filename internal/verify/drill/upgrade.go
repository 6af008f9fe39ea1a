package drill

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"time"

	"github.com/parcelwise/waybill/internal/base/sleep"
)

// upgrade takes a cluster that the old program founded to this one, back, and forward for good.
func (s *strike) upgrade() error {
	if !slices.Contains(s.members()[0].Argv, s.OldBinary) {
		return s.rollingRestart() // It has been done.
	}
	s.begin(s.members()...)
	for _, program := range []string{s.Binary, s.OldBinary, s.Binary} {
		for _, n := range s.members() {
			// The pause lets each mix of versions carry load.
			if err := errors.Join(s.restartWith(n, program), sleep.For(s.ctx, time.Second)); err != nil {
				return err
			}
		}
	}
	if err := s.checkUnderstood(); err != nil {
		return err
	}
	s.cluster.JoinWith(s.Binary)
	if err := s.admin(s.members(), "upgrade", "finalize"); err != nil {
		return err
	}

	n := s.anyOf(s.members())
	if err := n.Stop(); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(s.ctx, adminLimit)
	defer cancel()
	said, _ := exec.CommandContext(ctx, s.OldBinary, n.Argv[slices.Index(n.Argv, "serve"):]...).CombinedOutput()
	if !strings.Contains(string(said), "Nothing was changed") {
		return fmt.Errorf("the old program did not refuse a finalized directory: %s", said)
	}
	return s.restartWith(n, s.Binary)
}

// checkUnderstood fails if a node has dropped a packet that it could not read. The cluster
// can survive that by sending again, so no answer need show that the new program sent something new too early.
func (s *strike) checkUnderstood() error {
	for _, n := range s.members() {
		log, err := os.ReadFile(n.Log)
		if err != nil {
			return err
		}
		if bytes.Contains(log, []byte("dropped a packet that makes no sense")) {
			return fmt.Errorf("%s could not read a peer's packet before the upgrade was finalized: see %s", n.Name, n.Log)
		}
	}
	return nil
}

func (s *strike) restartWith(n *node, program string) error {
	if n.Running() {
		if err := n.Stop(); err != nil {
			return err
		}
	}
	n.Argv[slices.Index(n.Argv, "serve")-1] = program
	return errors.Join(n.Restart(), s.cluster.WaitReady(s.ctx))
}
