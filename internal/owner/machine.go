package owner

import (
	"strings"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/codec"
	"github.com/parcelwise/waybill/internal/entry"
	"github.com/parcelwise/waybill/internal/once"
	"github.com/parcelwise/waybill/internal/record"
	"github.com/parcelwise/waybill/internal/state"
)

// Cache keeps applied heads for all the replicas on a node. It may forget a key
// at any time, but must never return any value but the last one set.
type Cache interface {
	HasGet(dst, key []byte) (value []byte, ok bool)
	Set(key, value []byte)
}

// Machine evaluates a shard's committed commands, on every replica. It works on
// one entry at a time: it gathers the heads, which may take reads of the store,
// and then turns the commands into the effects that the store takes.
type Machine struct {
	env   *Env
	shard uint32
	// cacheKey starts with the shard and a number that no other machine has.
	cacheKey []byte
	prefix   int
	// evaluated counts entries.
	evaluated uint64

	gathered bool
	times    entry.Times
	commands []command
	heads    []head
	loading  int
}

// command with no client only erases its record, if that has expired.
type command struct {
	client, data []byte
	seq          uint64
	head         int
}

type head struct {
	key     string
	value   []byte
	changed bool
}

// Outcome is what an entry came to. It is valid until any machine on this goroutine is next used.
type Outcome struct {
	Effects []byte
	Times   entry.Times
	Highest uint64
	// Expiring is set if a record has a time to live.
	Expiring bool
	answers  []*api.Answer
	erased   []string
}

// NewMachine returns the machine of a replica that has just started.
func NewMachine(env *Env, shard uint32) *Machine {
	env.machines++
	prefix := codec.AppendUint(codec.AppendUint(nil, shard), env.machines)
	return &Machine{env: env, shard: shard, cacheKey: prefix, prefix: len(prefix)}
}

func (m *Machine) keyInCache(key string) []byte {
	m.cacheKey = append(m.cacheKey[:m.prefix], key...)
	return m.cacheKey
}

func (m *Machine) cached(key string) ([]byte, bool) {
	return m.env.Cache.HasGet(nil, m.keyInCache(key))
}

func (m *Machine) load(key string, done func(head []byte)) {
	m.env.Stats.HeadLoads++
	var loaded []byte
	read := func(store state.Reader) (err error) {
		loaded, err = store.Head(m.shard, key)
		return err
	}
	m.env.Load(m.shard, read, func() { done(loaded) })
}

// Gather reports whether the entry can be evaluated now. If not, it calls resume when it can.
func (m *Machine) Gather(data []byte, resume func()) (bool, error) {
	if m.gathered {
		return m.loading == 0, nil
	}
	m.gathered = true
	reader := entry.Read(data)
	m.times = reader.Times
	r := codec.NewReader(data[len(data)-reader.Len():])
	for r.More() {
		c := command{client: r.Bytes(), seq: r.Fixed(), data: r.Bytes()}
		if key, _ := once.CommandKey(c.data); len(key) > 0 {
			c.head = m.gatherHead(once.Text(key), resume)
		}
		m.commands = append(m.commands, c)
	}
	if err := reader.Err(); err != nil {
		return false, err
	}
	return m.loading == 0, r.Err()
}

func (m *Machine) gatherHead(key string, resume func()) int {
	for i := range m.heads {
		if m.heads[i].key == key {
			return i
		}
	}
	i := len(m.heads)
	value, ok := m.cached(key)
	m.heads = append(m.heads, head{key: key, value: value})
	if !ok {
		m.loading++
		m.load(key, func(loaded []byte) {
			m.heads[i].value = loaded
			if m.loading--; m.loading == 0 {
				resume()
			}
		})
	}
	return i
}

// Evaluate works out the gathered entry. Its effects must go to the store at once.
func (m *Machine) Evaluate() (*Outcome, error) {
	out := &m.env.outcome
	*out = Outcome{Effects: entry.AppendTimes(out.Effects[:0], m.times), Times: m.times, answers: out.answers[:0]}
	for i := range m.commands {
		if err := m.evaluate(&m.commands[i], out); err != nil {
			return nil, err
		}
	}
	for _, h := range m.heads {
		if h.changed {
			m.env.Cache.Set(m.keyInCache(h.key), h.value)
		}
	}
	clear(m.commands)
	clear(m.heads)
	m.gathered, m.commands, m.heads = false, m.commands[:0], m.heads[:0]
	m.evaluated++
	return out, nil
}

func (m *Machine) evaluate(c *command, out *Outcome) error {
	decided := entry.Write{Client: c.client, Seq: c.seq}
	var answer *api.Answer
	if key, encoded := once.CommandKey(c.data); len(key) == 0 {
		answer = once.Cancelled()
	} else {
		h := &m.heads[c.head]
		if record.Expired(h.value, m.times.Time) {
			h.value, h.changed = nil, true
			out.Effects = entry.AppendWrite(out.Effects, &entry.Write{Key: key})
			out.erased = append(out.erased, strings.Clone(h.key))
		}
		if len(c.client) == 0 {
			return nil
		}
		ops, err := m.env.decoder.Decode(encoded)
		if err != nil {
			return err
		}
		if effect, err := m.env.evaluator.Evaluate(h.value, ops, m.times.Time); err != nil {
			answer = api.Refusal(api.Cause_CONDITION_FAILED, err.Error())
		} else {
			answer = &api.Answer{Outcome: api.Outcome_APPLIED, Results: effect.Results}
			decided.Key, decided.Head, decided.Events = key, effect.Head, effect.Events
			h.value, h.changed = effect.Head, true
			out.Expiring = out.Expiring || record.Marked(effect.Head)
		}
	}
	m.env.scratch = once.AppendAnswer(m.env.scratch[:0], answer)
	decided.Completion = entry.Completion{Fingerprint: once.CommandFingerprint(c.data), Answer: m.env.scratch}
	out.Effects = entry.AppendWrite(out.Effects, &decided)
	out.Highest, out.answers = max(out.Highest, c.seq), append(out.answers, answer)
	return nil
}
