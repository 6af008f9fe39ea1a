package outbox

import (
	"crypto/rand"
	"errors"
	"strings"
	"time"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/client"
	"github.com/parcelwise/waybill/client/session"
)

// Files that have gone back in time show as queued a write that has been sent since. Only the cluster can know.
// So each write has an identity of its own, which is on disk from its Put on, and gets no id while that has a record.

// firstReach is how far back a record is looked for. It is halved until the cluster keeps
// outcomes for so long, and then falls just short of a day, which is the default.
const firstReach = 188 * time.Hour

func newIdentity(name string) string { return name + "/" + rand.Text()[:session.SuffixSize] }

// chooseID returns the id under which the write was decided, or else a new one. Its look-up also shows that
// the token is taken and the shard serves: an id that was made without that could expire unsent,
// or be given up by a forced recovery.
func (d *delivery) chooseID(identity string) (client.ID, error) {
	newID := func() (client.ID, error) {
		id, err := d.client.NewID(d.life, d.entry.Write.ID.Key)
		id.Client = identity
		return id, err
	}
	now, err := newID()
	if err != nil {
		return client.ID{}, err
	}
	for reach, lost := d.reach.Load(), false; ; {
		since := now
		since.Seq -= reach
		found, err := d.lookUp(since)
		if err == nil {
			now, err = newID()
		}
		switch {
		case err != nil:
			return client.ID{}, err
		case found.Cause == api.Cause_LOST && found.Position != 0:
			// Below a recovery's fence nothing is SUPERSEDED, so the owner names the record.
			since.Seq = found.Position
			return since, nil
		case found.Outcome == api.Outcome_EXPIRED:
			// The look-up may have waited long. Only the age that the id has now is surely more than is kept.
			half := (now.Seq - since.Seq) / 2
			if half >= reach {
				return client.ID{}, errorOf(found)
			}
			reach, lost = half, lost || found.Cause == api.Cause_LOST
			continue
		case !lost: // A forced recovery limits only its own shard.
			d.reach.Store(reach)
		}
		if !neverSent(found) {
			return d.recall(since)
		}
		if err := d.proveToken(now); err != nil {
			return client.ID{}, err
		}
		now, err = newID()
		left := claimsOf(*d.token.Load()).lastMomentsLeft(now.Seq)
		if err != nil || left == 0 {
			return now, err
		}
		select {
		case <-time.After(left):
		case <-d.life.Done():
		}
	}
}

// proveToken shows that the token may write under id's name. An admin may look up any name's ids,
// so that takes a cancel. Its id is long expired, so it changes nothing.
func (d *delivery) proveToken(id client.ID) error {
	name, _, _ := strings.Cut(id.Client, "/")
	token := *d.token.Load()
	if proved, _ := d.proved.Load(name); token == "" || proved == token {
		return nil
	}
	id.Client, id.Seq = newIdentity(name), api.MinSeq
	answer, err := d.awaitAnswer(d.client.Cancel, id)
	if err != nil {
		return err
	}
	if answer.Outcome == api.Outcome_INVALID {
		return errorOf(answer)
	}
	d.proved.Store(name, token)
	return nil
}

// recall finds the record that an identity has from id on. A look-up of any earlier seq says SUPERSEDED.
func (d *delivery) recall(id client.ID) (client.ID, error) {
	low, high := id.Seq, uint64(api.MaxSeq-1)
	for low < high {
		id.Seq = low + (high-low)/2
		switch found, err := d.lookUp(id); {
		case err != nil:
			return client.ID{}, err
		case neverSent(found):
			high = id.Seq - 1
		case found.Cause == api.Cause_SUPERSEDED || found.Outcome == api.Outcome_EXPIRED:
			low = id.Seq + 1
		default:
			return id, nil
		}
	}
	id.Seq = low
	return id, nil
}

func (d *delivery) lookUp(id client.ID) (*api.Answer, error) {
	answer, err := d.awaitAnswer(d.client.Outcome, id)
	if refusal, ok := errors.AsType[*client.RefusedError](err); ok && refusal.Cause == api.Cause_STILL_OPEN {
		return api.Refusal(refusal.Cause, refusal.Reason), nil
	}
	if answer.GetOutcome() == api.Outcome_INVALID {
		return nil, errorOf(answer)
	}
	return answer, err
}

func neverSent(found *api.Answer) bool {
	return found.Cause == api.Cause_NEVER_ARRIVED || found.Cause == api.Cause_STILL_OPEN
}
