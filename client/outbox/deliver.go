package outbox

import (
	"context"
	"errors"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/client"
)

// delivery takes one write from the disk to its result.
type delivery struct {
	file   *file
	client *client.Client
	life   context.Context
	number uint64
	entry  entry
}

// deliver returns true once the write's result is on disk, or false if the outbox is closed.
// It calls stepAside if the write must wait for cluster time to catch up, which can take days.
func (o *Outbox) deliver(c *client.Client, number uint64, stepAside func()) bool {
	d := &delivery{file: o.file, client: c, life: o.life, number: number}
	obtainAnswer := func() error {
		err := d.obtainAnswer()
		if errors.Is(err, client.ErrClockAhead) {
			stepAside()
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
	// A forced recovery gives up every id from before its end. A write that has none yet can wait for that.
	if _, err := d.client.Route(d.life, d.entry.Write.ID.Key); err != nil {
		return err
	}
	numbered := d.entry
	if numbered.Write.ID, err = d.client.NewID(d.life, d.entry.Write.ID.Key); err != nil {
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
	cancelled, err := d.lookUpIfExpired(answerOf(d.client.Cancel(d.life, d.entry.Write.ID)))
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

func (d *delivery) lookUpIfExpired(answer *api.Answer, err error) (*api.Answer, error) {
	if answer.GetOutcome() != api.Outcome_EXPIRED {
		return answer, err
	}
	return answerOf(d.client.Outcome(d.life, d.entry.Write.ID))
}
