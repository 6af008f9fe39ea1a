package outbox

import (
	"cmp"
	"errors"
	"time"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/client"
)

// delivery takes one write from the disk to its result.
type delivery struct {
	*Outbox
	number uint64
	entry  entry
	// seated says that it has a place.
	seated bool
	// patience is how long a look-up may take in a place.
	patience time.Duration
}

// deliver returns true once the write's result is on disk, or false if the outbox is closed.
// Its caller has taken a place for it.
func (o *Outbox) deliver(number uint64) bool {
	d := &delivery{Outbox: o, number: number, seated: true, patience: firstPatience}
	defer d.leave()
	obtainAnswer := func() error {
		err := d.obtainAnswer()
		if errors.Is(err, client.ErrClockAhead) {
			d.leave() // Cluster time may take days to catch up.
		}
		return err
	}
	if !o.persist(d.load) || !o.persist(obtainAnswer) || !o.persist(d.saveAnswer) {
		return false
	}
	o.announceResult()
	return true
}

func (d *delivery) load() (err error) {
	s, _ := d.file.latest(d.number)
	d.entry, err = s.entry()
	return err
}

func (d *delivery) saveAnswer() error { return d.file.update(d.number, d.entry) }

func (d *delivery) obtainAnswer() error {
	for {
		if d.entry.Write.ID.Seq == 0 {
			if err := d.takeID(); err != nil {
				return err
			}
		}
		answer, err := d.ask()
		if err != nil {
			return err
		}
		// Only a lost future of this file can have used the write's identity since.
		if answer.Cause == api.Cause_SUPERSEDED && d.entry.Identity != "" {
			later, err := d.recall(d.entry.Write.ID)
			if err != nil {
				return err
			}
			if later != d.entry.Write.ID {
				d.entry.Write.ID = later
				continue
			}
		}
		// Any other NOT_APPLIED is a decision, by a condition or by a person, and stands.
		if answer.Cause != api.Cause_NEVER_ARRIVED {
			d.entry.Answer, err = answer.MarshalVT()
			return err
		}
		// The dead id may stay on disk until the next replaces it.
		d.entry.Write.ID.Seq = 0
	}
}

// takeID gives the entry an id only when its shard serves, and once that id is on disk.
func (d *delivery) takeID() (err error) {
	numbered := d.entry
	numbered.Identity = cmp.Or(numbered.Identity, newIdentity(d.config.Client.Name))
	if numbered.Write.ID, err = d.chooseIDInPlace(numbered.Identity); err != nil {
		return err
	}
	if err := d.file.update(d.number, numbered); err != nil {
		return err
	}
	d.entry = numbered
	return nil
}

// ask returns the last word on the entry's id, after which no copy can apply.
func (d *delivery) ask() (*api.Answer, error) {
	answer, err := answerOf(d.client.Retry(d.life, d.entry.Write))
	if err != nil || answer.Outcome != api.Outcome_INVALID || answer.Cause == api.Cause_ID_REUSED {
		return answer, err
	}
	// INVALID speaks of one copy. A node of another version may have taken an earlier one.
	cancelled, err := answerOf(d.client.Cancel(d.life, d.entry.Write.ID))
	switch {
	case err != nil:
		return nil, err
	case cancelled.Outcome == api.Outcome_INVALID:
		return nil, errorOf(cancelled)
	case cancelled.Cause == api.Cause_CANCELLED || cancelled.Cause == api.Cause_NEVER_ARRIVED:
		return answer, nil
	}
	return cancelled, nil
}
