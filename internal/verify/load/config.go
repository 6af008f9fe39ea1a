package load

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/auth/token"
	"github.com/parcelwise/waybill/internal/verify/load/ledger"
	"github.com/parcelwise/waybill/internal/verify/load/usage"
)

// Config describes a run. Start from [Standard]: a zero means zero, not a default.
type Config struct {
	Shape

	// Addrs lists some of the nodes.
	Addrs []string
	// Members, if set, lists the nodes of the moment for each client that dials.
	// Without it, one of the nodes that the run began with must stay to its end.
	Members func() []string
	TLS     *tls.Config
	// Token is shared by all the clients, so it must be issued for that many.
	Token string
	// Regions, if set, are where the clients dial from.
	Regions Regions

	// Part, from 0 to Parts-1, is the share of the run that this process takes.
	Part int
	// Start is when the warm-up begins. If it is zero, the warm-up begins once
	// every part has connected its clients.
	Start time.Time

	// Drain bounds the wait for the last answers. What is left is infinitely slow.
	Drain time.Duration
	// CheckTime bounds the final read of parcels, which then covers a random
	// sample. With 0, or with a trace, it covers them all.
	CheckTime time.Duration
	// GiveUpOver, if set, stops the arrivals early once p99 is sure to be over it.
	GiveUpOver time.Duration
	// Stop, once closed, stops the arrivals early. The run then ends as usual.
	Stop <-chan struct{}
	// Enough, if set, is asked after each measured second, and does as Stop does by returning true.
	Enough func(seconds int, counts Counts, retried Retried) bool

	// TraceDir, if set, gets a trace of every attempt and answer.
	TraceDir string
	// ClockError bounds the error of this machine's clock, for the trace.
	ClockError time.Duration
	// Launched is when the nodes first started, if they share this machine's clock.
	Launched time.Time

	// Nodes says how to sample the nodes' CPU and memory. Without it they are read from /metrics.
	Nodes []usage.Source
	// Disk, if set, samples the nodes' use of their disk, for an aged run.
	Disk func() (usage.DiskSample, error)
	// CountWritten has the run read from the nodes' metrics how many bytes they write.
	CountWritten bool
	// Sequels are timed after the final check of an aged run.
	Sequels []Sequel
	// AfterFill, if set, waits for any node that the fill has left behind.
	AfterFill func(context.Context) error
	// Progress, if set, gets a line every second.
	Progress io.Writer
	// OnStart, if set, is told when second 0 will be, as the warm-up begins. It must not block.
	OnStart func(zero time.Time)
}

// Shape is what all the parts of a run have in common. Rates and numbers of
// clients are those of the whole run.
type Shape struct {
	// Seed also names the run's keys and clients, so a cluster takes each seed once.
	Seed  uint64 `json:"seed,string"`
	Parts int    `json:"parts"`

	// Rate is the standard writes a second.
	Rate float64 `json:"rate"`
	// Duration follows Warmup, which is left out of the figures. Both are whole seconds.
	Duration time.Duration `json:"duration_ns"`
	Warmup   time.Duration `json:"warmup_ns"`

	Scanners int `json:"scanners"`
	Hubs     int `json:"hubs"`
	// HubInFlight is each hub server's MaxInFlight.
	HubInFlight int `json:"hub_in_flight"`
	// BadLinks is the share of clients with bad links.
	BadLinks float64 `json:"bad_links"`
	// Crude is the share of clients that resend every 50 ms, without backoff.
	Crude float64 `json:"crude"`
	// Churn is how many clients a second vanish and are replaced under new names.
	Churn float64 `json:"churn"`
	// ReconnectAt, if set, is when the connections of all scanners break at once.
	ReconnectAt time.Duration `json:"reconnect_at_ns,omitempty"`

	Mix Mix `json:"mix"`
	// FollowUps gives every cash write one, which adds the cash to a driver's record.
	FollowUps bool `json:"follow_ups,omitempty"`
	// Reads is the number of reads for each standard write. They are strong unless MaxStale is set.
	MaxStale time.Duration `json:"max_stale_ns,omitempty"`
	Reads    float64       `json:"reads"`
	Counters int           `json:"counters"`
	// Skew is the exponent of the counters' Zipf distribution. 0 is uniform.
	Skew      float64 `json:"skew"`
	EventSize int     `json:"event_size"`
	// KeepParcels, if set, is how long after its delivery a parcel expires. Its scans then take no longer than that.
	KeepParcels time.Duration `json:"keep_parcels_ns,omitempty"`

	Hot Hot `json:"hot,omitzero"`
	// Aged, if set, makes the load the aged one.
	Aged Aged `json:"aged,omitzero"`

	// RetryRate is how many acknowledged writes a second are picked to be sent
	// again, each at one of RetryAges. With no ages, three in four are retried
	// at a random age inside the window, and the rest at 1.2 windows.
	RetryRate float64         `json:"retry_rate"`
	RetryAges []time.Duration `json:"retry_ages_ns,omitempty"`
}

// Mix weighs the kinds of standard write.
type Mix struct {
	Scans  float64 `json:"scans"`
	Counts float64 `json:"counts"`
	Cash   float64 `json:"cash"`
}

// Hot describes more writers, who all add to counters in one shard.
type Hot struct {
	Writers int     `json:"writers"`
	Rate    float64 `json:"rate"`
	// Counters is 1 for a hot counter, and more for a hot shard.
	Counters int `json:"counters"`
	// Direct makes the writers hub servers. Otherwise they are scanners.
	Direct bool `json:"direct"`
	// Crude makes them all crude, whatever the other clients are.
	Crude bool `json:"crude"`
}

// Standard returns the standard load for one machine, with a fresh seed.
func Standard(rate float64, duration time.Duration) Config {
	return Config{
		Shape: Shape{
			Seed: NewSeed(), Parts: 1,
			Rate: rate, Duration: duration, Warmup: 3 * time.Second,
			Scanners: 5100, Hubs: 900, HubInFlight: 256, BadLinks: 0.1,
			Mix: Mix{Scans: 60, Counts: 25, Cash: 15}, Reads: 0.1,
			Counters: 100_000, Skew: 0.99, EventSize: 100,
			RetryRate: 100,
		},
		Drain:     30 * time.Second,
		CheckTime: 20 * time.Second,
	}
}

// NewSeed returns a fresh seed, short enough to keep the keys short.
func NewSeed() uint64 { return rand.Uint64() >> 24 }

// HotKey returns a key in the hot shard.
func (s Shape) HotKey() string { return ledger.HotKey(s.name()) }

// name starts the run's keys and the names of its clients.
func (s Shape) name() string { return strconv.FormatUint(s.Seed, 36) }

// liveParcels returns how many parcels one part keeps under way, so that a
// parcel's scans are spread over half of the run. In an aged run it is all that stay.
func (s Shape) liveParcels() int {
	if stock := s.stock(); stock.Parcels > 0 {
		return stock.Parcels - stock.Leaving
	}
	journey := (s.Warmup + s.Duration) / 2
	if s.KeepParcels > 0 {
		journey = min(journey, s.KeepParcels)
	}
	writes := s.Rate * max(s.Mix.Scans, s.Mix.Cash) / s.Mix.sum() * journey.Seconds()
	return max(1, int(writes)/ledger.ScansPerParcel/s.Parts)
}

func (m Mix) sum() float64 { return m.Scans + m.Counts + m.Cash }

func (m Mix) draw(random *rand.Rand) ledger.Kind {
	switch x := random.Float64() * m.sum(); {
	case x < m.Scans:
		return ledger.Scan
	case x < m.Scans+m.Counts:
		return ledger.Count
	default:
		return ledger.Cash
	}
}

// Check reports the first setting that makes no sense, leaving Addrs aside.
func (c Config) Check() error {
	amounts := []float64{
		c.Rate, c.BadLinks, c.Crude, c.Churn, c.Reads, c.Skew, c.RetryRate, c.Hot.Rate, c.Mix.Scans, c.Mix.Counts, c.Mix.Cash,
		float64(c.Scanners), float64(c.Hubs), float64(c.Hot.Writers), float64(c.Hot.Counters), float64(c.EventSize),
		float64(c.Warmup), float64(c.Drain), float64(c.CheckTime), float64(c.ReconnectAt), float64(c.MaxStale), float64(c.KeepParcels),
	}
	switch {
	case slices.ContainsFunc(amounts, func(x float64) bool { return !(x >= 0 && x < 1e18) }):
		return errors.New("rates, shares, sizes, times and numbers of clients must be finite and not negative")
	case c.Rate == 0 && c.Hot.Rate == 0:
		return errors.New("the rate must be more than 0")
	case c.Duration < time.Second || c.Duration%time.Second != 0 || c.Warmup%time.Second != 0:
		return errors.New("the duration and the warm-up must be whole seconds, and the duration at least one")
	case c.Part < 0 || c.Part >= c.Parts:
		return fmt.Errorf("there is no part %d of %d", c.Part+1, c.Parts)
	case c.HubInFlight < 1:
		return errors.New("a hub server needs at least one request in flight")
	case c.Rate > 0 && max(c.Scanners, c.Hubs) < c.Parts:
		return errors.New("every part needs a scanner or a hub server")
	case c.Hot.Rate > 0 && (c.Hot.Writers == 0 || c.Hot.Counters == 0):
		return errors.New("a hot load needs writers and counters")
	case c.BadLinks > 1 || c.Crude > 1:
		return errors.New("a share of the clients must be from 0 to 1")
	case c.Mix.sum() == 0:
		return errors.New("the mix has no writes in it")
	case c.Counters < 1:
		return errors.New("the load needs at least one counter")
	case c.KeepParcels > 0 && c.Aged.Parcels > 0:
		return errors.New("the aged load sets times to live of its own")
	case c.EventSize > api.MaxEventSize:
		return fmt.Errorf("an event can have at most %d bytes", api.MaxEventSize)
	}
	return c.checkAged()
}

// clientName puts a client's name under the token's, as a secured cluster demands.
func (c Config) clientName(name string) string {
	if claims, err := token.Peek(c.Token); err == nil {
		return claims.Name + "/" + name
	}
	return name
}
