package catalog

import (
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/parcelwise/waybill/internal/base/durable"
	"github.com/parcelwise/waybill/internal/control/catalog/sealed"
)

// claim is an etcd directory's right to act as one member. It lies inside that
// directory, so whatever empties the directory ends the right.
type claim struct {
	// Ticket is offered at a founding. The charter lists those that were taken.
	Ticket string
	// Charter is the id of the etcd cluster, once the directory is a member of it.
	Charter  string
	Peers    string
	Founding bool
}

func (s *seat) etcdDir() string   { return filepath.Join(s.c.cfg.Dir, "etcd") }
func (s *seat) claimPath() string { return filepath.Join(s.etcdDir(), "claim") }
func (s *seat) markPath() string  { return filepath.Join(s.c.cfg.Dir, "etcd-mark") }

// readClaim returns no claim at all if the file is missing or damaged.
func (s *seat) readClaim() claim {
	var cl claim
	if sealed.ReadJSON(s.claimPath(), &cl) != nil {
		return claim{}
	}
	return cl
}

// claimFor returns the directory's claim to be a member under charter, if any.
func (s *seat) claimFor(charter Charter) (claim, bool) {
	cl := s.readClaim()
	if cl.Charter == "" && cl.Ticket != "" && slices.Contains(charter.Tickets, cl.Ticket) {
		cl.Charter, cl.Peers, cl.Founding = charter.ID, charter.Peers, true
		return cl, sealed.WriteJSON(s.claimPath(), cl) == nil
	}
	return cl, cl.Charter == charter.ID
}

// newTicket empties the directory, and offers it for a founding.
func (s *seat) newTicket() (string, error) {
	ticket := rand.Text()
	return ticket, s.startOver(claim{Ticket: ticket})
}

// startOver leaves an etcd directory with nothing in it but cl.
func (s *seat) startOver(cl claim) error {
	if err := s.discard(); err != nil {
		return err
	}
	if err := makeDir(s.etcdDir()); err != nil {
		return err
	}
	return sealed.WriteJSON(s.claimPath(), cl)
}

// discard deletes the member's files. The claim goes first, so that a crash
// can't leave it over half a directory.
func (s *seat) discard() error {
	if err := s.dropClaim(); err != nil {
		return err
	}
	return errors.Join(durable.Discard(vfs.Default, s.etcdDir()), os.RemoveAll(s.markPath()))
}

func (s *seat) dropClaim() error {
	if os.Remove(s.claimPath()) != nil {
		return nil
	}
	return durable.Sync(s.etcdDir())
}

// DisownMember keeps this node's member from ever starting on its present files. It joins anew, as on an empty disk.
func (c *Catalog) DisownMember() error {
	c.seat.brokenSince.Store(new(time.Now()))
	c.seat.has.Store(0)
	return c.seat.dropClaim()
}
