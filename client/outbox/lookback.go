package outbox

import (
	"crypto/rand"
	"errors"
	"fmt"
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
// the token may write and the shard serves: an id that was made without that could expire unsent,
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
	for halvings, lost := d.halvings.Load(), false; ; halvings++ {
		reach, since := uint64((firstReach >> halvings).Microseconds()), now
		since.Seq -= reach
		found, err := d.lookUp(since)
		switch {
		case err != nil:
			return client.ID{}, err
		case found.Cause == api.Cause_LOST && found.Position != 0:
			// Below a recovery's fence nothing is SUPERSEDED, so the owner names the record.
			since.Seq = found.Position
			return since, nil
		case found.Outcome == api.Outcome_EXPIRED && reach == 0:
			return client.ID{}, errorOf(found)
		case found.Outcome == api.Outcome_EXPIRED:
			lost = lost || found.Cause == api.Cause_LOST
			continue
		case !lost: // A forced recovery limits only its own shard.
			d.halvings.Store(halvings)
		}
		if neverSent(found) {
			return newID()
		}
		return d.recall(since)
	}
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
	answer, err := answerOf(d.client.Outcome(d.life, id))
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

// checkNames refuses files with writes that were queued under another name, where a token must cover that.
// They would be refused for ever, and every later write to their shards would wait behind them.
func checkNames(f *file, config client.Config) error {
	if config.Token == "" && config.RenewToken == nil {
		return nil
	}
	var other string
	err := f.eachUnsettled(0, func(_ uint64, e entry) {
		if name := e.Identity[:max(len(e.Identity)-1-session.SuffixSize, 0)]; name != "" && name != config.Name {
			other = name
		}
	})
	if other != "" {
		return fmt.Errorf("outbox: it has writes that were queued under the name %q: open it with that name and its token until they are settled", other)
	}
	return err
}
