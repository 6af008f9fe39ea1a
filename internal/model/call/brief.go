package call

import (
	"hash/maphash"
	"unsafe"

	"github.com/cespare/xxhash/v2"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/codec"
	"github.com/parcelwise/waybill/internal/base/digest"
	"github.com/parcelwise/waybill/internal/base/prefetch"
	"github.com/parcelwise/waybill/internal/model/operation"
)

// AnyFingerprint is a cancel's. A cancel has no operations, so it matches every
// record, and its own record matches every write.
const AnyFingerprint = 0

// Kind tells the requests that a Brief has all of from the rest.
type Kind uint8

// The zero Kind is that of a brief not yet made.
const (
	// Write is a write without follow-ups, and WriteThen one with some. WriteWith has parts, and may have follow-ups.
	Write Kind = iota + 1
	WriteThen
	WriteWith
	Cancel
	// Read is a read of a record.
	Read
	// Other is any other read, or a delivery.
	Other
)

// A Brief is what routing and serving a write or a read take, in a few adjacent lines of memory. The
// decoded request is some twenty objects, which only the processor that read it has in its cache. So the
// port makes the brief, and the engine seldom looks at anything else.
type Brief struct {
	Kind Kind
	// Strict is a write's: it must not pass the one in After.
	Strict bool
	// Kinds are those of a write's operations, and of its follow-ups' and parts'.
	Kinds operation.Kinds
	// The parts of text are the client's name, the key, the operations, the follow-ups, and the write's parts.
	keyAt, opsAt, opsEnd uint32

	KeyID KeyID
	// The rest is for requests with an id. After is 0 for all but writes.
	ClientID   digest.Sum
	Seq, After uint64
	// Fingerprint covers the key, the operations, the follow-ups and the parts. `after` is left out because a retry may change it.
	Fingerprint uint64
	// Lineage is zero if the client keeps none in its ids.
	Lineage cluster.LineageName

	text []byte
	// maxStaleMillis is for the kinds from Read on.
	maxStaleMillis uint32
	// space holds the text of an ordinary write.
	space [212]byte
}

// KeyID stands for a key. It must never be stored or sent.
type KeyID struct {
	// Hash is api.HashOf. Secret is keyed by this process, so ids collide neither by chance nor by design.
	Hash, Secret uint64
}

var keySeed = maphash.MakeSeed()

// IDOf returns the id of a key.
func IDOf(key string) KeyID {
	return KeyID{Hash: api.HashOf(key), Secret: maphash.String(keySeed, key)}
}

// Brief returns the call's brief, which never changes.
func (c *Call) Brief() *Brief {
	if c.brief.Kind == 0 {
		c.Prepare()
	}
	return &c.brief
}

// Prepare makes the brief now. Whoever has just decoded and checked the request does that at the least cost.
func (c *Call) Prepare() {
	b, request := &c.brief, c.request
	key := request.Key()
	b.Kind, b.Strict, b.Kinds, b.KeyID, b.text = Other, false, 0, IDOf(key), b.space[:0]
	b.Lineage, _ = lineageOf(request) // It has passed Check.
	b.maxStaleMillis = request.MaxStaleMillis()
	switch body := request.Request.(type) {
	case *api.Request_Write:
		if size := requestSize(c.Charge()); size > 2*len(b.space) {
			b.text = make([]byte, 0, size)
		}
		b.takeWrite(body.Write)
	case *api.Request_Cancel:
		b.Kind, b.Fingerprint = Cancel, AnyFingerprint
		b.takeID(body.Cancel.GetClient(), body.Cancel.GetSeq(), key)
	case *api.Request_Record:
		b.Kind = Read
		b.takeKey(key)
	case *api.Request_Outcome:
		b.takeID(body.Outcome.GetClient(), body.Outcome.GetSeq(), key)
		if doubted := body.Outcome.GetDoubted(); doubted != nil {
			b.text = api.AppendMessage(b.text, doubted) // It is no copy of a look-up that asks less.
		}
	default:
		b.takeKey(key)
	}
}

func (b *Brief) takeID(client string, seq uint64, key string) {
	b.ClientID, b.Seq = digest.String(client), seq
	b.text = append(b.text, client...)
	b.takeKey(key)
}

func (b *Brief) takeKey(key string) {
	b.keyAt = uint32(len(b.text))
	b.text = codec.AppendBytes(b.text, key)
	b.opsAt = uint32(len(b.text))
}

func (b *Brief) takeWrite(write *api.WriteRequest) {
	b.takeID(write.GetClient(), write.GetSeq(), write.GetKey())
	b.Kind, b.After, b.Strict = Write, write.GetAfter(), write.GetStrict()
	b.takeOps(write.GetOps())
	b.opsEnd = uint32(len(b.text))
	for _, followUp := range write.GetThen() {
		b.Kind = WriteThen
		b.text = appendFollowUpKey(b.text, codec.View(followUp.Key))
		b.takeOps(followUp.Ops)
	}
	for _, part := range write.GetWith() {
		b.Kind = WriteWith
		b.text = codec.AppendBytes(append(b.text, partMark), part.Key)
		b.takeOps(part.Ops)
	}
	b.Fingerprint = fingerprint(b.text[b.keyAt:])
}

func (b *Brief) takeOps(ops []*api.Op) {
	for _, op := range ops {
		at := len(b.text)
		if b.text = operation.Pack(b.text, op); len(b.text) > at {
			b.Kinds.Add(operation.Kind(b.text[at]))
		}
	}
}

// Neither of these marks is an operation's kind.
const followUpMark, partMark = '>', '&'

func appendFollowUpKey(text, key []byte) []byte {
	return codec.AppendBytes(append(text, followUpMark), key)
}

func fingerprint(content []byte) uint64 { return max(xxhash.Sum64(content), AnyFingerprint+1) }

// IsWrite reports whether the request is a write, with or without follow-ups and parts.
func (b *Brief) IsWrite() bool { return Write <= b.Kind && b.Kind <= WriteWith }

// Client returns the name in a request's id. Like Key and Ops, it is good until the reply.
func (b *Brief) Client() []byte { return b.text[:b.keyAt] }

// Key returns the request's key.
func (b *Brief) Key() []byte {
	r := codec.NewReader(b.text[b.keyAt:b.opsAt])
	return r.Bytes()
}

// Ops returns a write's operations, as package operation packs them.
func (b *Brief) Ops() []byte { return b.text[b.opsAt:b.opsEnd] }

// EachOtherKey visits the keys of a write's follow-ups and parts. Any other request has none.
func (b *Brief) EachOtherKey(visit func(key []byte)) {
	if b.Kind != WriteThen && b.Kind != WriteWith {
		return
	}
	var op operation.Op
	text := b.text[b.opsEnd:]
	for r := codec.NewReader(text); r.Len() > 0; {
		if mark := text[len(text)-r.Len()]; mark == followUpMark || mark == partMark {
			r.Uint()
			visit(r.Bytes())
		} else {
			op.Read(&r)
		}
	}
}

// PrefetchShard asks the processor for what Shard reads.
func (c *Call) PrefetchShard() {
	prefetch.From(c, unsafe.Offsetof(c.brief)+unsafe.Offsetof(c.brief.ClientID))
}

// PrefetchReply asks for what a reply touches. A Replier that holds its call has its own fields just before that.
func (c *Call) PrefetchReply() {
	// For any other call those bytes are a stranger's, which does no harm: a prefetch reads and changes nothing.
	const before = 128
	if c != nil {
		prefetch.Around(c, before, unsafe.Offsetof(c.brief)+1)
	}
}

// PrefetchRequest asks for what AppendRequest reads.
func (c *Call) PrefetchRequest() { prefetch.Slice(c.encoded) }

// Shard returns the shard that the call is for. If it names one itself, that may not exist.
func (c *Call) Shard(shards int) uint32 {
	if b := c.Brief(); b.Kind != Other {
		return api.ShardOfHash(b.KeyID.Hash, shards)
	}
	return c.request.Shard(shards)
}
