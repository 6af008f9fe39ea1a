package outbox

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"sync"
	"sync/atomic"

	"github.com/parcelwise/waybill/client"
	"github.com/parcelwise/waybill/client/outbox/internal/mirror"
)

var (
	// ErrFull means that the outbox is at a limit, or its disk could not hold what sending takes, and it did not take the write.
	ErrFull = errors.New("outbox: full: writes must be sent, and their results forgotten")
	// ErrClosed ends the calls that wait when the outbox is closed.
	ErrClosed = errors.New("outbox: closed")
	// ErrNoResult is for a number that was never given out, or is forgotten.
	ErrNoResult = errors.New("outbox: no such write")
	// ErrDamaged means that Open can trust neither of the two files, and has left them as they are.
	ErrDamaged = mirror.ErrDamaged
)

// Config says where an outbox is, and how it reaches the cluster.
type Config struct {
	// Path names the file, in a directory that exists. One process may have it open, by whatever name.
	// Beside it are its second copy, Path+".copy", and Path+".lock".
	Path string
	// Client is what the outbox dials with, in the background and for as long as it takes.
	Client client.Config

	// MaxWrites and MaxBytes bound the writes that are not yet forgotten. The
	// defaults are 100,000 and 64 MiB. They are held in memory too, with their results.
	MaxWrites, MaxBytes int
	// MaxInFlight bounds the writes that have an id and no result. The default is 16. A lower Client.MaxInFlight
	// lowers it, and does not bound the look-ups that wait for dead shards: there may be eight for each of these.
	MaxInFlight int
}

// Outbox is an open outbox. It is safe for concurrent use.
type Outbox struct {
	config Config
	file   *file
	client *client.Client

	life    context.Context // ends with Close
	stop    context.CancelFunc
	sending sync.WaitGroup
	// queued holds a token while the file may have writes that the sender has not seen.
	queued chan struct{}
	places seats
	// reach is what is left of firstReach, in microseconds.
	reach atomic.Uint64
	token *atomic.Pointer[string]
	// proved has, for each name, the token that was last seen to write under it.
	proved sync.Map

	mu      sync.Mutex
	settled chan struct{} // closed and replaced at each new result
	trouble error
}

// Open opens or creates an outbox, and starts to send what is in it. It needs no network.
func Open(config Config) (*Outbox, error) {
	if err := config.Client.Check(); err != nil {
		return nil, err
	}
	if config.MaxWrites < 0 || config.MaxBytes < 0 || config.MaxInFlight < 0 {
		return nil, errors.New("outbox: a limit cannot be negative")
	}
	config.MaxWrites = cmp.Or(config.MaxWrites, 100_000)
	config.MaxBytes = cmp.Or(config.MaxBytes, 64<<20)
	config.MaxInFlight = min(cmp.Or(config.MaxInFlight, 16), cmp.Or(config.Client.MaxInFlight, math.MaxInt))
	config.Client.ReportExpired = false
	// Each shard may have a look-up open. Those to dead shards must neither fill a slow link, nor the client's queue or its places.
	config.Client.MaxInFlight = max(config.Client.MaxInFlight, 8*config.MaxInFlight)
	config.Client.MaxQueued = math.MaxInt32 / 2
	token := watchToken(&config.Client)
	file, err := openFile(config)
	if err != nil {
		return nil, fmt.Errorf("outbox: opening %s: %w", config.Path, err)
	}
	var c *client.Client
	if err = checkNames(file, config.Client); err == nil {
		c, err = client.New(config.Client)
	}
	if err != nil {
		return nil, errors.Join(err, file.close())
	}
	o := &Outbox{config: config, file: file, client: c, token: token, queued: make(chan struct{}, 1), settled: make(chan struct{})}
	o.places = make(seats, config.MaxInFlight)
	o.reach.Store(uint64(firstReach.Microseconds()))
	o.life, o.stop = context.WithCancel(context.Background())
	o.sending.Go(o.send)
	return o, nil
}

// Close stops sending. What is unsettled goes on at the next Open.
func (o *Outbox) Close() error {
	o.stop()
	o.sending.Wait()
	return errors.Join(o.client.Close(), o.file.close())
}

// Put queues a write and returns its number, once it is on disk. Numbers count
// from 1 without gaps, for the life of the file.
//
// A write that gets ErrFull or [client.ErrInvalid] is not queued. After a crash
// in Put, or an error of the disk, [Status.Last] says whether it was.
func (o *Outbox) Put(write Write) (number uint64, err error) {
	if err := write.check(); err != nil {
		return 0, err
	}
	number, err = o.file.add(newEntry(write, o.config.Client.Name))
	select {
	case o.queued <- struct{}{}:
	default:
	}
	return number, err
}

// Results returns up to limit results, lowest number first, and waits if there
// is none. A result is returned again, also after a restart, until it is forgotten.
func (o *Outbox) Results(ctx context.Context, limit int) (results []Result, err error) {
	err = o.await(ctx, func() (bool, error) {
		results, err = o.file.results(max(limit, 1))
		return len(results) > 0, err
	})
	return results, err
}

// Wait returns the result of one write, when it has one.
func (o *Outbox) Wait(ctx context.Context, number uint64) (result Result, err error) {
	err = o.await(ctx, func() (found bool, err error) {
		result, found, err = o.file.result(number)
		return found, err
	})
	return result, err
}

// Forget drops results, which makes room. It passes over numbers that have no result. After an error it may have dropped some.
func (o *Outbox) Forget(numbers ...uint64) error { return o.file.forget(numbers) }

// Status is what a device might show its user.
type Status struct {
	// Last is the number of the latest write that was queued, or 0.
	Last uint64
	// Unsettled counts the writes without a result, and Settled the results not yet forgotten.
	Unsettled, Settled int
	// Trouble is the latest thing since the last result that waiting may not
	// mend: a token that is refused or can't be renewed, a shard that does not serve, or a failing disk.
	// Being offline is no trouble.
	Trouble error
}

// Status returns the outbox's present state.
func (o *Outbox) Status() (Status, error) {
	status, err := o.file.status()
	obstacle := o.client.Trouble()
	o.mu.Lock()
	defer o.mu.Unlock()
	status.Trouble = cmp.Or(o.trouble, obstacle)
	return status, err
}

// await calls done now and after each new result, until it is true or fails.
func (o *Outbox) await(ctx context.Context, done func() (bool, error)) error {
	for o.life.Err() == nil {
		o.mu.Lock()
		settled := o.settled
		o.mu.Unlock()
		if ok, err := done(); o.life.Err() == nil && (ok || err != nil) {
			return err
		}
		select {
		case <-settled:
		case <-o.life.Done():
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return ErrClosed
}

func (o *Outbox) announceResult() {
	o.mu.Lock()
	defer o.mu.Unlock()
	close(o.settled)
	o.settled, o.trouble = make(chan struct{}), nil
}
