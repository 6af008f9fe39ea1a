// Package load offers a peer the standard load's writes in open loop, and
// judges its answers. The whole trial is planned beforehand, in memory that
// holds no pointers, so that the generator adds as little as it can to a wait.
package load

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"sort"
	"strconv"
	"sync/atomic"
	"time"
)

const (
	counters       = 100_000
	skew           = 0.99
	scanShare      = 0.60
	cashShare      = 0.15
	scansPerParcel = 10
	eventSize      = 100

	// About as many ids are sent twice as the standard load's bad links cause.
	repeatShare = 0.01
	repeatAge   = 500 * time.Millisecond
)

// Config describes a trial.
type Config struct {
	// Rate is the new writes a second. Repeats come on top.
	Rate             float64
	Warmup, Duration time.Duration
	Seed             uint64
	// Aged is how many parcels are under way at the start, from FirstParcel on. With 0 the store is empty.
	Aged int
}

// Key is a counter's number or, above those, a parcel's.
type Key uint32

const (
	// FirstParcel is the lowest key of a parcel.
	FirstParcel Key = counters + 1
	// Scatter times a parcel's key, in 32 bits, is its name. So names are in no order of age.
	Scatter = 0x9e3779b1
)

func (k Key) String() string {
	if k < counters {
		return "counter/" + strconv.Itoa(int(k))
	}
	return "parcel/" + strconv.Itoa(int(k*Scatter))
}

// Write is one send. A repeat has the ID and content of an earlier one.
type Write struct {
	// Index is the place in the plan, and ID that of the first send.
	Index, ID int
	Key       Key
	// Amount is added to the key's total. A scan adds 1, as a step to the next state.
	Amount int32

	due time.Duration
	// sent is 0 until the write has been handed to a queue.
	sent      time.Duration
	result    int64
	duplicate bool
	// answered is 0 until the two fields above are set.
	answered atomic.Int64
}

func (w *Write) isRepeat() bool   { return w.ID != w.Index }
func (w *Write) isAnswered() bool { return w.answered.Load() != 0 }

// Event returns the write's incompressible event. An add to a counter has none.
func (w *Write) Event() []byte {
	if w.Key < counters {
		return nil
	}
	random := rand.NewPCG(uint64(w.ID), uint64(w.Key))
	event := make([]byte, 0, eventSize+8)
	for len(event) < eventSize {
		event = binary.LittleEndian.AppendUint64(event, random.Uint64())
	}
	return event[:eventSize]
}

// Payload is the whole write, for a peer that can only store it.
func (w *Write) Payload() []byte {
	return append(binary.AppendUvarint(nil, uint64(w.Amount)), w.Event()...)
}

// plan returns the trial's writes in the order in which they fall due.
func plan(c Config) []Write {
	random := rand.New(rand.NewPCG(c.Seed, 0))
	keys := newKeys(c, random)
	rate, end := c.Rate/(1-repeatShare), (c.Warmup + c.Duration).Seconds()
	writes := make([]Write, 0, int(rate*end*1.01))
	oldest := 0 // the oldest write that may still be repeated
	for at := random.ExpFloat64() / rate; at < end; at += random.ExpFloat64() / rate {
		index, due := len(writes), time.Duration(at*float64(time.Second))
		id := index
		if random.Float64() < repeatShare {
			for ; oldest < index && writes[oldest].due < due-repeatAge; oldest++ {
				if !writes[oldest].isRepeat() {
					id = oldest
				}
			}
		}
		writes = append(writes, Write{Index: index, ID: id, due: due})
		if w := &writes[index]; w.isRepeat() {
			w.Key, w.Amount = writes[id].Key, writes[id].Amount
		} else {
			w.Key, w.Amount = keys.next()
		}
	}
	return writes
}

// keys draws the standard mix.
type keys struct {
	random *rand.Rand
	// zipf is cumulative. The standard library's Zipf needs an exponent over 1.
	zipf    []float64
	parcels []parcel
	unused  Key
}

type parcel struct {
	key   Key
	scans int
}

func newKeys(c Config, random *rand.Rand) *keys {
	k := &keys{random: random, unused: counters}
	sum := 0.0
	for rank := range counters {
		sum += math.Pow(float64(rank+1), -skew)
		k.zipf = append(k.zipf, sum)
	}
	if c.Aged > 0 {
		for i := range c.Aged {
			k.parcels = append(k.parcels, k.newParcel())
			k.parcels[i].scans = random.IntN(scansPerParcel)
		}
		return k
	}
	// With this many under way, a parcel's scans take about half of the trial.
	for range 1 + int(c.Rate*scanShare*c.Duration.Seconds()/2/scansPerParcel) {
		k.parcels = append(k.parcels, k.newParcel())
	}
	return k
}

func (k *keys) newParcel() parcel {
	k.unused++
	return parcel{key: k.unused}
}

func (k *keys) next() (key Key, amount int32) {
	kind, amount := k.random.Float64(), 1+k.random.Int32N(100)
	if kind >= scanShare+cashShare {
		return Key(sort.SearchFloat64s(k.zipf, k.random.Float64()*k.zipf[counters-1])), amount
	}
	p := &k.parcels[k.random.IntN(len(k.parcels))]
	if kind >= scanShare {
		return p.key, amount
	}
	key = p.key
	p.scans++
	if p.scans == scansPerParcel {
		*p = k.newParcel()
	}
	return key, 1
}
