package outbox

import (
	"cmp"
	"context"
	"time"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/client"
)

// A write needs one of MaxInFlight places to get an id. Until it has one, nothing of it is under way,
// so if its shard does not answer, it waits on a bench and leaves its place to other shards.

const (
	// firstPatience is how long a look-up keeps its place. A failover is over sooner.
	firstPatience = 2 * time.Second
	// benchTurn is how long one keeps its seat on the bench, which may be full.
	benchTurn = 30 * time.Second
)

// seats holds a token for each that is taken. Those who wait for one get it in turn.
type seats chan struct{}

func (d *delivery) leave() {
	if d.seat != nil {
		<-d.seat
		d.seat = nil
	}
}

// moveTo gives up the delivery's seat, and waits for another.
func (d *delivery) moveTo(others seats) error {
	d.leave()
	select {
	case others <- struct{}{}:
		d.seat = others
		return nil
	case <-d.life.Done():
		return d.life.Err()
	}
}

// stepAside reports whether the bench had room.
func (d *delivery) stepAside() bool {
	if d.seat != d.bench {
		d.leave()
		select {
		case d.bench <- struct{}{}:
			d.seat = d.bench
		default:
		}
	}
	return d.seat != nil
}

// awaitOutcome looks an id up, however long that takes.
func (d *delivery) awaitOutcome(id client.ID) (*api.Answer, error) {
	for {
		ctx, cancel := context.WithTimeout(d.life, benchTurn)
		began, moved := time.Now(), make(chan struct{})
		slow := time.AfterFunc(d.patience, func() {
			if !d.stepAside() {
				cancel()
			}
			close(moved)
		})
		answer, err := answerOf(d.client.Outcome(ctx, id))
		if !slow.Stop() {
			<-moved
		}
		cutShort := err != nil && ctx.Err() != nil
		cancel()
		if !cutShort {
			// On a slow link the next one must be able to end in its place.
			d.patience = max(d.patience, 2*time.Since(began))
			return answer, err
		}
		if err := cmp.Or(d.life.Err(), d.moveTo(d.bench)); err != nil {
			return nil, err
		}
	}
}

// chooseIDInPlace returns with a place, and an id whose shard has just answered.
func (d *delivery) chooseIDInPlace(identity string) (client.ID, error) {
	if d.seat == nil {
		if err := d.moveTo(d.places); err != nil {
			return client.ID{}, err
		}
	}
	for {
		id, err := d.chooseID(identity)
		if err != nil {
			d.leave() // A pause follows.
			return id, err
		}
		if d.seat == d.places {
			return id, nil
		}
		answered := time.Now()
		if err := d.moveTo(d.places); err != nil || time.Since(answered) < firstPatience/4 {
			return id, err
		}
	}
}
