package call

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
)

const someTime = 1_800_000_000_000_000

var (
	move       = api.NewMove("state", "", "loaded")
	event      = api.NewAppend("history", strings.Repeat("é", 50))
	add        = api.NewAdd("bags", -1)
	boundedAdd = bounded(0, 9)
	read       = api.AppendMessage(nil, &api.Request{Tag: 7, Request: &api.Request_Record{Record: &api.KeyRequest{Key: "k"}}})
)

func expire(seconds uint32) *api.Op {
	return &api.Op{Op: &api.Op_Expire{Expire: &api.Expire{TtlSeconds: seconds}}}
}

func bounded(least, most int64) *api.Op {
	return &api.Op{Op: &api.Op_Add{Add: &api.Add{Field: "bags", Min: &least, Max: &most}}}
}

func encode(change func(*api.WriteRequest), ops ...*api.Op) []byte {
	write := &api.WriteRequest{Client: "hub-17/ABCDEFGHIJKL", Seq: someTime + 2, After: someTime, Key: "parcel/1Z9", Ops: ops}
	if change != nil {
		change(write)
	}
	return api.AppendMessage(nil, &api.Request{Tag: 1 << 20, Request: &api.Request_Write{Write: write}})
}

// edges has requests on both sides of every limit.
func edges() (messages [][]byte) {
	for _, limit := range []int{0, api.MaxFieldSize, api.MaxStateSize, api.MaxClientSize, api.MaxKeySize, api.MaxEventSize} {
		x := strings.Repeat("x", limit)
		for _, text := range []string{x, x + "x", "\xff"} {
			messages = append(messages,
				encode(func(w *api.WriteRequest) { w.Client = text }, add), encode(func(w *api.WriteRequest) { w.Key = text }, add),
				encode(nil, api.NewAdd(text, 1)), encode(nil, api.NewAppend(text, "e")), encode(nil, api.NewAppend("f", text)),
				encode(nil, api.NewMove(text, "a", "b")), encode(nil, api.NewMove("f", text, "b")), encode(nil, api.NewMove("f", "a", text)),
				api.AppendMessage(nil, &api.Request{Request: &api.Request_Record{Record: &api.KeyRequest{Key: text}}}))
		}
	}
	for _, time := range []uint64{0, 1, someTime + 2, 1 << 62} {
		messages = append(messages,
			encode(func(w *api.WriteRequest) { w.Seq, w.After = time, 0 }, add), encode(func(w *api.WriteRequest) { w.After = time }, add))
	}
	// A time to live and a staleness of more than 32 bits.
	staleRead := &api.Request{Request: &api.Request_Record{Record: &api.KeyRequest{Key: "k", MaxStaleMillis: 1<<32 - 1}}}
	for _, message := range [][]byte{encode(nil, add, expire(1<<32-1)), api.AppendMessage(nil, staleRead)} {
		message[len(message)-1]++
		messages = append(messages, message)
	}
	for _, lineage := range []string{"AAAAAAAAAAE", "AAAAAAAAAAEAAAAAAAAAAI", "AAAAAAAAAAA", "x"} {
		messages = append(messages, encode(func(w *api.WriteRequest) { w.Lineage = lineage }, add),
			encode(func(w *api.WriteRequest) { then(2, "k", add)(w); w.Lineage, w.Strict = lineage, true }, add))
	}
	messages = append(messages, encode(func(w *api.WriteRequest) { w.Key = api.ClaimKey("other") }, move), encode(then(1, api.ClaimKey("hub-17"), add), add))
	return append(messages, read, encode(nil), encode(nil, &api.Op{}), encode(nil, boundedAdd, move, event), encode(nil, bounded(1, 0)),
		encode(nil, slices.Repeat([]*api.Op{boundedAdd}, api.MaxOps)...), encode(nil, slices.Repeat([]*api.Op{add}, api.MaxOps+1)...),
		encode(nil, add, expire(0)), encode(nil, expire(1<<32-1)), encode(then(1, "k", add, expire(1)), add), append(encode(nil, add), encode(nil, move)...),
		encode(then(1, "k", add), add), encode(then(1, "k", add)), encode(then(1, "", add), add), encode(then(1, "k"), add),
		encode(then(1, "k", boundedAdd), add), encode(then(1, "k", move), add), encode(then(1, "k", api.NewAdd("", 1)), add),
		encode(then(api.MaxFollowUps, "k", add, event), add), encode(then(api.MaxFollowUps+1, "k", add), add),
		encode(then(1, "k", slices.Repeat([]*api.Op{add}, api.MaxOps)...), add))
}

func then(count int, key string, ops ...*api.Op) func(*api.WriteRequest) {
	return func(w *api.WriteRequest) { w.Then = slices.Repeat([]*api.FollowUp{{Key: key, Ops: ops}}, count) }
}

// FuzzTakePlain holds a used Space to what the generated code, Check and Prepare make of the same bytes.
// A fingerprint that differed would turn a retry by another protocol into a reused id.
func FuzzTakePlain(f *testing.F) {
	for _, message := range edges() {
		f.Add(encode(nil, move, event), message)
		f.Add(message, read)
	}
	f.Fuzz(func(t *testing.T, first, second []byte) {
		var s Space
		for _, message := range [][]byte{first, second} {
			input := slices.Clone(message)
			if !s.TakePlain(input, nil) {
				continue
			}
			clear(input)
			request, err := api.DecodeRequest(message)
			require.NoError(t, err)
			require.Nil(t, Check(request))
			want := New(request, nil)
			require.Equal(t, visible(want.Brief()), visible(s.Brief()))
			require.GreaterOrEqual(t, s.Charge().Bytes, want.Charge().Bytes)
			require.True(t, request.SizeVT() < len(message) || s.Charge() == want.Charge())
			require.Equal(t, request.Tag, s.Tag())
			require.Equal(t, message, s.AppendRequest(nil))
			require.True(t, request.EqualVT(s.Request()))
			if write := request.GetWrite(); write != nil {
				require.Len(t, s.FollowUps(nil), len(write.Then))
				for i, followUp := range s.FollowUps(nil) {
					var queued api.QueuedFollowUp
					require.NoError(t, queued.UnmarshalVT(api.EncodeQueued(s.Brief().Client(), write.Seq, followUp)))
					require.True(t, queued.EqualVT(&api.QueuedFollowUp{Client: write.Client, Seq: write.Seq, FollowUp: write.Then[i]}))
					require.Equal(t, write.Then[i].Key, string(api.FollowUpKey(followUp)))
				}
			}
		}
	})
}

// visible leaves out what earlier requests left behind the text.
func visible(b *Brief) Brief {
	own := *b
	clear(own.space[:])
	return own
}

func TestOrdinaryRequestsAreTakenWithoutAllocating(t *testing.T) {
	s := new(Space)
	for _, message := range [][]byte{encode(nil, move, event, expire(120*86400)), encode(nil, add), encode(nil, boundedAdd, event), encode(then(1, "k", add, event), add, event), read,
		encode(func(w *api.WriteRequest) { w.Lineage = "AAAAAAAAAAE" }, add)} {
		require.Zero(t, testing.AllocsPerRun(10, func() {
			if !s.TakePlain(message, nil) {
				t.Errorf("%x is not plain", message)
			}
		}))
	}
}
