package outbox

import (
	"context"
	"time"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/client"
)

// A write needs one of MaxInFlight places to get an id. Until it has one, nothing of it is under way,
// so if its shard does not answer, it leaves its place to other shards. Its look-up goes on,
// and the client has those to shards without an owner take turns.

const (
	// firstPatience is how long a look-up keeps its place. A failover is over sooner.
	firstPatience = 2 * time.Second
	// maxPatience is for one that follows a look-up which waited out an outage.
	maxPatience = 30 * time.Second
)

// seats holds a token for each that is taken. Those who wait for one get it in turn.
type seats chan struct{}

func (d *delivery) leave() {
	if d.seated {
		<-d.places
		d.seated = false
	}
}

func (d *delivery) sit() error {
	if d.seated {
		return nil
	}
	select {
	case d.places <- struct{}{}:
		d.seated = true
		return nil
	case <-d.life.Done():
		return d.life.Err()
	}
}

// awaitAnswer asks about an id, however long that takes.
func (d *delivery) awaitAnswer(ask func(context.Context, client.ID) (client.Receipt, error), id client.ID) (*api.Answer, error) {
	began, left := time.Now(), make(chan struct{})
	slow := time.AfterFunc(d.patience, func() {
		d.leave()
		close(left)
	})
	answer, err := answerOf(ask(d.life, id))
	if !slow.Stop() {
		<-left
	}
	// On a slow link the next one must be able to end in its place.
	d.patience = max(d.patience, min(2*time.Since(began), maxPatience))
	return answer, err
}

// chooseIDInPlace returns with a place, and an id whose shard has just answered.
func (d *delivery) chooseIDInPlace(identity string) (client.ID, error) {
	if err := d.sit(); err != nil {
		return client.ID{}, err
	}
	for {
		id, err := d.chooseID(identity)
		if err != nil {
			d.leave() // A pause follows.
			return id, err
		}
		answered := time.Now()
		if err := d.sit(); err != nil || time.Since(answered) < firstPatience/4 {
			return id, err
		}
	}
}
