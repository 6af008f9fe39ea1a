package audit

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/klauspost/compress/s2"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/verify/trace"
)

var errOutOfTurn = errors.New("it sent something unexpected")

// scanned is what the first pass found in one host's files.
type scanned struct {
	Exchanges int64
	Faults    []trace.Fault
}

// dealer is one worker's way of passing exchanges to the host that judges their shard.
type dealer struct {
	panel  *panel
	shards int
	here   *spillWriter
	// hands has the exchanges not yet sent, by host.
	hands [][]byte
	err   error
}

func (d *dealer) add(key string, record []byte) {
	group, host := xxhash.Sum64String(key), 0
	if len(d.hands) > 1 {
		host = int(api.ShardOf(key, d.shards)) % len(d.hands)
	}
	if host == d.panel.self {
		d.here.add(group, record)
		return
	}
	d.hands[host] = appendGrouped(d.hands[host], group, record)
	if len(d.hands[host]) >= batchSize {
		d.send(host)
	}
}

func (d *dealer) send(host int) {
	if len(d.hands[host]) > 0 && d.err == nil {
		d.err = d.panel.seats[host].send(letter{Exchanges: s2.Encode(nil, d.hands[host])})
	}
	d.hands[host] = d.hands[host][:0]
}

func (d *dealer) flush() error {
	d.here.flush()
	for host := range d.hands {
		d.send(host)
	}
	return d.err
}

// deal is the first pass. It leaves in byKey all hosts' exchanges about this
// host's shards, and returns the sum of what they scanned.
func (p *panel) deal(ctx context.Context, source *source, team []*auditor, byKey *spill) (scanned, error) {
	var mu sync.Mutex
	var all scanned
	add := func(more scanned) {
		mu.Lock()
		defer mu.Unlock()
		all.Exchanges += more.Exchanges
		all.Faults = append(all.Faults, more.Faults...)
	}
	received := make(chan error, 1)
	go func() {
		received <- p.withEach(func(s *seat) error { return s.receiveExchanges(byKey.writer(), add) })
	}()

	own, err := p.scan(ctx, source, team, byKey)
	if err == nil {
		add(own)
		err = p.withEach(func(s *seat) error { return s.send(letter{Scanned: &own}) })
	} else {
		p.close()
	}
	err = cmp.Or(err, <-received)
	slices.SortFunc(all.Faults, byStart)
	return all, err
}

func (p *panel) scan(ctx context.Context, source *source, team []*auditor, byKey *spill) (own scanned, err error) {
	for _, a := range team {
		a.byKey = &dealer{panel: p, shards: source.header.Shards, here: byKey.writer(), hands: make([][]byte, len(p.seats))}
	}
	own.Faults, err = source.scan(ctx, len(team), func(worker int, x *exchange, clockError time.Duration) {
		team[worker].take(x, clockError)
	})
	for _, a := range team {
		err = cmp.Or(err, a.byKey.flush())
		own.Exchanges += a.counts.Exchanges
	}
	return own, err
}

func (s *seat) receiveExchanges(here *spillWriter, done func(scanned)) error {
	for {
		l, err := s.receive()
		if err != nil {
			return err
		}
		if l.Scanned != nil {
			here.flush()
			done(*l.Scanned)
			return nil
		}
		buf, err := s2.Decode(nil, l.Exchanges)
		if err != nil {
			return err
		}
		for len(buf) > 0 {
			if len(buf) < groupedHeadSize || len(buf)-groupedHeadSize < int(binary.LittleEndian.Uint32(buf[8:])) {
				return errOutOfTurn
			}
			group, record, rest := cutGrouped(buf)
			here.add(group, record)
			buf = rest
		}
	}
}
