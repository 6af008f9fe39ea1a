package outbox

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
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
	// The file remembers its cluster. To move it to one that is no restore of that, name the new one in Client.Cluster.
	Client client.Config

	// MaxWrites and MaxBytes bound the writes that are not yet forgotten. The
	// defaults are 100,000 and 64 MiB. They are held in memory too, with their results.
	MaxWrites, MaxBytes int
	// MaxInFlight bounds the writes that have an id and no answer, apart from those of shards that are stuck. Slow shards count
	// for half of it at most, and the others may pass it by half beside a backlog whose answers are late.
	// The default, which is also the most, is 1,000. A large write counts as several, and after a silence the outbox starts from 16.
	// A lower Client.MaxInFlight lowers it.
	MaxInFlight int
}

// Outbox is an open outbox. It is safe for concurrent use.
type Outbox struct {
	config Config
	file   *file
	client *client.Client
	token  *atomic.Pointer[string]

	life    context.Context // ends with Close
	stop    context.CancelFunc
	driving sync.WaitGroup
	// news holds a token while the driver may not have seen all of inbox, or the present token.
	news chan struct{}

	mu      sync.Mutex
	inbox   inbox
	settled chan struct{} // closed and replaced at each commit with results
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
	config.MaxInFlight = min(cmp.Or(config.MaxInFlight, math.MaxInt), cmp.Or(config.Client.MaxInFlight, math.MaxInt), 1000)
	config.Client.MaxInFlight = max(config.Client.MaxInFlight, config.MaxInFlight)
	o := &Outbox{news: make(chan struct{}, 1), settled: make(chan struct{})}
	o.token = watchToken(&config.Client, o.poke)
	file, err := openFile(config.Path)
	if err != nil {
		return nil, fmt.Errorf("outbox: opening %s: %w", config.Path, err)
	}
	visited, _, _ := strings.Cut(file.queue.cluster, "/")
	if named := config.Client.Cluster; named == "" || slices.Contains(strings.Split(visited, "+"), named) {
		config.Client.Cluster = file.queue.cluster
	}
	writes, err := file.unsettled()
	if err == nil {
		err = checkNames(writes, config.Client)
	}
	if err == nil {
		o.client, err = client.New(config.Client)
	}
	if err != nil {
		return nil, errors.Join(err, file.close())
	}
	o.config, o.file = config, file
	o.life, o.stop = context.WithCancel(context.Background())
	o.driving.Go(newDriver(o, writes).run)
	return o, nil
}

// Close stops sending. What is unsettled goes on at the next Open.
func (o *Outbox) Close() error {
	o.stop()
	o.driving.Wait()
	return errors.Join(o.client.Close(), o.file.close())
}

// Put queues a write and returns its number, once it is on disk. Numbers count
// from 1 without gaps, for the life of the file.
//
// Unless the device is known to be offline, Put may wait 0.25 s for a node's answer, so as to save the write with its id.
// Concurrent puts share a sync.
//
// A write that gets ErrFull or [client.ErrInvalid] is not queued. After a crash
// in Put, or an error of the disk, [Status.Last] says whether it was.
func (o *Outbox) Put(write Write) (number uint64, err error) {
	p := &put{key: write.Key, with: write.partKeys(), since: now(), done: make(chan error, 1)}
	if p.size, err = write.check(); err != nil {
		return 0, err
	}
	p.room = write.valuesRoom()
	if p.entry, err = encodeEntry(write); err != nil {
		return 0, err
	}
	if !o.post(func(in *inbox) { in.puts = append(in.puts, p) }) {
		return 0, ErrClosed
	}
	if err := <-p.done; err != nil {
		return 0, err
	}
	return p.number, nil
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
func (o *Outbox) Forget(numbers ...uint64) error {
	for some := range slices.Chunk(numbers, forgetsAtOnce) {
		f := forget{numbers: some, done: make(chan error, 1)}
		if !o.post(func(in *inbox) { in.forgets = append(in.forgets, f) }) {
			return ErrClosed
		}
		if err := <-f.done; err != nil {
			return err
		}
	}
	return nil
}

// Status is what a device might show its user.
type Status struct {
	// Last is the number of the latest write that was queued, or 0.
	Last uint64
	// Unsettled counts the writes without a result, and Settled the results not yet forgotten.
	Unsettled, Settled int
	// Trouble is why writes wait, if waiting may not
	// mend that: a token that is refused or can't be renewed, a shard that does not serve, or a failing disk.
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

func (o *Outbox) announce(results bool, trouble error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.trouble = trouble; results {
		close(o.settled)
		o.settled = make(chan struct{})
	}
}
