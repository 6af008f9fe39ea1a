package load

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/parcelwise/waybill/client"
	"github.com/parcelwise/waybill/internal/verify/load/ledger"
)

// sequelParcels is how many parcels must be read to show that the cluster serves again.
const sequelParcels = 2000

// Sequel is something that is done to a cluster once an aged run has filled it, such as a restart.
type Sequel struct {
	Name string
	// Prepare is not timed, and Do is.
	Prepare func() error
	Do      func(context.Context) error
}

// SequelTime is how long a sequel took.
type SequelTime struct {
	Name    string  `json:"name"`
	Seconds float64 `json:"seconds"`
	// Held is the size of all the nodes' files by then.
	Held int64 `json:"held_bytes"`
}

func (r *run) timeSequels(ctx context.Context) (times []SequelTime, _ error) {
	for i, s := range r.Sequels {
		err := s.Prepare()
		began := time.Now()
		if err == nil {
			err = s.Do(ctx)
		}
		if err == nil {
			err = r.checkSome(ctx, i)
		}
		if err != nil {
			return times, fmt.Errorf("the %s: %w", s.Name, err)
		}
		took := SequelTime{Name: s.Name, Seconds: time.Since(began).Seconds()}
		if r.Disk != nil {
			disk, _ := r.Disk() // The run has said so if the disk can't be sampled.
			took.Held = disk.Held
		}
		times = append(times, took)
	}
	return times, nil
}

func (r *run) checkSome(ctx context.Context, round int) error {
	conn, err := r.dial(ctx, client.Config{Name: "checker", Direct: true})
	if err != nil {
		return err
	}
	defer conn.Close()
	random, parcels := r.random(streamFinal, 1+round), make([]ledger.Target, sequelParcels)
	for i := range parcels {
		parcels[i] = r.ledger.Pick(ledger.Scan, random)
	}
	_, err = each(ctx, []reader{{run: r, client: conn, afterOutage: true}}, slices.Values(parcels), reader.checkParcel)
	return err
}
