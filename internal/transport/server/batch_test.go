package server

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/auth/token"
	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/model/call"
)

// way sends a request for many, and returns the checksum of what it sent. If that is refused whole, it returns the refusal too.
type way func(r *rig, in, out proto.Message) (checksum string, refusal *api.Answer)

func eachWay(t *testing.T, test func(*testing.T, way)) {
	for name, by := range map[string]way{"http": (*rig).byHTTP, "grpc": (*rig).byRPC} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, by)
		})
	}
}

func waysOf(in proto.Message) (path, method string) {
	switch in.(type) {
	case *api.WriteBatch:
		return "/v1/writes", "Writes"
	case *api.IDBatch:
		return "/v1/outcomes", "GetOutcomes"
	}
	return "/v1/records", "GetRecords"
}

func checksumOf(body []byte) string { return fmt.Sprintf("%x", sha256.Sum256(body))[:16] }

func (r *rig) byHTTP(in, out proto.Message) (string, *api.Answer) {
	body, err := protojson.Marshal(in)
	require.NoError(r.t, err)
	path, _ := waysOf(in)
	url := "://" + r.address + path
	request, err := http.NewRequest(http.MethodPost, map[bool]string{true: "http", false: "https"}[r.tls == nil]+url, strings.NewReader(string(body)))
	require.NoError(r.t, err)
	request.Header.Set("Authorization", strings.TrimSpace(strings.TrimPrefix(r.header, "Authorization:")))
	response, err := (&http.Transport{TLSClientConfig: r.tls, DisableKeepAlives: true}).RoundTrip(request)
	require.NoError(r.t, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	require.NoError(r.t, err)
	if response.StatusCode != http.StatusOK {
		return checksumOf(body), httpAnswer{body: string(text)}.answer(r.t)
	}
	require.NoError(r.t, protojson.Unmarshal(text, out))
	return checksumOf(body), nil
}

func (r *rig) byRPC(in, out proto.Message) (string, *api.Answer) {
	body, err := proto.Marshal(in)
	require.NoError(r.t, err)
	_, method := waysOf(in)
	p := r.dialRPC()
	defer p.Close()
	if err := p.call(context.WithoutCancel(r.bearing()), method, in, out); err != nil {
		require.Len(r.t, status.Convert(err).Details(), 1, err)
		return checksumOf(body), status.Convert(err).Details()[0].(*api.Answer)
	}
	return checksumOf(body), nil
}

func (by way) writes(r *rig, writes ...*api.WriteRequest) []*api.Answer {
	answers := new(api.AnswerBatch)
	checksum, refusal := by(r, &api.WriteBatch{Writes: writes}, answers)
	require.Nil(r.t, refusal)
	require.Len(r.t, answers.Answers, len(writes))
	require.EqualValues(r.t, testNow, answers.Now)
	require.EqualValues(r.t, testShards, answers.Shards)
	for _, answer := range answers.Answers {
		require.EqualValues(r.t, testNow, answer.Now)
		require.Equal(r.t, map[bool]string{true: checksum}[answer.Outcome == api.Outcome_INVALID], answer.Checksum)
	}
	return answers.Answers
}

// by returns a write whose seq and after are so far past testNow.
func by(client, key string, seq, after uint64, ops ...*api.Op) *api.WriteRequest {
	w := write(seq, key).GetWrite()
	w.Client, w.Ops = client, append(w.Ops, ops...)
	if after != 0 {
		w.After = testNow + after
	}
	return w
}

// applyAsOwner answers as an owner does, with the write's seq and after as its results.
func applyAsOwner(c *call.Call) {
	if !c.Brief().IsWrite() {
		reply(c, &api.Response{Response: &api.Response_Route{Route: &api.Route{}}})
		return
	}
	// What would be forwarded must say the same as the brief.
	forwarded, err := api.DecodeRequest(c.AppendRequest(nil))
	if b := c.Brief(); err != nil || forwarded.GetWrite().After != b.After || call.New(forwarded, nil).Brief().Fingerprint != b.Fingerprint {
		panic(fmt.Sprint(forwarded, err))
	}
	answer := &api.Answer{Outcome: api.Outcome_APPLIED}
	for _, seq := range []uint64{c.Brief().Seq, cmp.Or(c.Brief().After, testNow)} {
		answer.Results = append(answer.Results, &api.Result{Result: &api.Result_Position{Position: seq - testNow}})
	}
	c.ReplyEncoded(api.Encoded{Body: api.AppendMessage(nil, answer), Now: testNow, Term: 1})
}

func summary(answers []*api.Answer) (lines []string) {
	for _, a := range answers {
		if a.Outcome == api.Outcome_APPLIED {
			lines = append(lines, fmt.Sprintf("%d after %d", a.Results[0].GetPosition(), a.Results[1].GetPosition()))
		} else {
			lines = append(lines, a.Cause.String())
		}
	}
	return lines
}

// keyBeside returns another key of the same shard.
func keyBeside(key string) string {
	for i := 0; ; i++ {
		if other := fmt.Sprint(key, i); api.ShardOf(other, testShards) == api.ShardOf(key, testShards) {
			return other
		}
	}
}

func TestABatchKeepsEachClientsOrderInEachShard(t *testing.T) {
	bad, set := api.NewAdd("", 1), &api.Op{Op: &api.Op_Set{Set: &api.Set{Field: "f"}}}
	require.NotEqual(t, api.ShardOf("k", testShards), api.ShardOf("far", testShards))
	for name, test := range map[string]struct {
		writes []*api.WriteRequest
		want   []string
	}{
		"empty": {},
		"lines": {
			[]*api.WriteRequest{by("a", "k", 2, 1), by("a", "far", 3, 0), by("b", "k", 4, 0), by("a", keyBeside("k"), 5, 0, set), by("a", "k", 7, 6)},
			[]string{"2 after 1", "3 after 0", "4 after 0", "5 after 2", "7 after 6"},
		},
		"out of order, with copies": {
			[]*api.WriteRequest{by("a", "k", 3, 0), by("a", "k", 2, 0), by("a", "k", 1, 0), by("a", "k", 2, 0)},
			[]string{"3 after 2", "2 after 1", "1 after 0", "2 after 1"},
		},
		"an invalid write passes its after on": {
			[]*api.WriteRequest{by("a", "k", 2, 1, bad), by("a", "k", 3, 0, bad), by("a", "k", 4, 0), by("a", "k", 5, 0, bad), by("a", "k", 6, 0), by("a", "far", 7, 0)},
			[]string{"MALFORMED", "MALFORMED", "4 after 1", "MALFORMED", "6 after 4", "7 after 0"},
		},
		"but not one that is no earlier write's": {
			[]*api.WriteRequest{by("a", "k", 2, 3), by("a", "k", 4, 0)},
			[]string{"MALFORMED", "4 after 0"},
		},
	} {
		t.Run(name, func(t *testing.T) {
			eachWay(t, func(t *testing.T, send way) {
				r := startRig(t, transport{}, applyAsOwner)
				require.Equal(t, test.want, summary(send.writes(r, test.writes...)))
				require.LessOrEqual(t, r.backend.submits.Load(), int64(1))
				r.await("nothing is open", func() bool { return r.calls.work.Load() == 0 })
			})
		})
	}
}

// A plain write is read where it lies, up to a size that its `after` can take it past.
func TestALargeWriteKeepsItsFollowUpsWhenItsAfterIsRaised(t *testing.T) {
	r := startRig(t, transport{}, func(c *call.Call) {
		require.Len(t, c.FollowUps(nil), 1)
		applyAsOwner(c)
	})
	var writes []*api.WriteRequest
	for i := range 30 {
		w := by("a", "k", uint64(i+1), 0, api.NewAppend("f", ""))
		w.Then = []*api.FollowUp{{Key: "other", Ops: w.Ops[:1]}}
		w.Ops[1].GetAppend().Event = strings.Repeat("x", api.MaxEventSize-w.SizeVT()-i)
		writes = append(writes, w)
	}
	require.Equal(t, "30 after 29", summary(way((*rig).byRPC).writes(r, writes...))[29])
}

func TestAWriteThatCannotBeDecodedSpoilsNoOther(t *testing.T) {
	r := startRig(t, transport{}, applyAsOwner)
	text := func(seq, after int, ops string) string {
		return fmt.Sprintf(`{"ops":[%s],"key":"k","after":%d,"seq":"%d","client":"a"}`, ops, testNow+after, testNow+seq)
	}
	const add = `{"add":{"field":"f","amount":1}}`
	for bad, cause := range map[string]api.Cause{
		`{"add":{"field":"f","maximum":[{"a":[1]}]}}`:       api.Cause_MALFORMED,
		`{"add":{"field":"f","field":"g"}}`:                 api.Cause_MALFORMED,
		`{"add":{"field":"f"},"set":{"field":"f"}}`:         api.Cause_MALFORMED,
		`{"add":{"field":"f","amount":1.5}}`:                api.Cause_MALFORMED,
		`{"append":{"field":"f","event":"\ud800"}}`:         api.Cause_MALFORMED,
		"{\"append\":{\"field\":\"f\",\"event\":\"\xff\"}}": api.Cause_MALFORMED,
		`{"expire":{"ttlSeconds":4294967296}}`:              api.Cause_MALFORMED,
		strings.Repeat(add+",", 2*api.MaxParts) + add:       api.Cause_TOO_LARGE,
	} {
		got := r.fetch("/v1/writes", `{"writes":[`+text(3, 2, bad)+` , 7,null,[],`+text(4, 1, `{"add":{"field":"f","amount":1e3,"min":null}}`)+"]}\n")
		answers := new(api.AnswerBatch)
		require.NoError(t, protojson.Unmarshal([]byte(got.body), answers), got.body)
		require.Equal(t, []string{cause.String(), "MALFORMED", "MALFORMED", "MALFORMED", "4 after 2"}, summary(answers.Answers), "%.80s", bad)
	}

	unknown := by("a", "k", 3, 2)
	unknown.ProtoReflect().SetUnknown(protowire.AppendVarint(protowire.AppendTag(nil, 99, protowire.VarintType), 1))
	require.Equal(t, []string{"MALFORMED", "MALFORMED", "4 after 2"}, summary(way((*rig).byRPC).writes(r, unknown, &api.WriteRequest{}, by("a", "k", 4, 0))))
}

func TestABatchThatIsRefusedWholeDoesNothing(t *testing.T) {
	never := func(c *call.Call) { t.Errorf("submitted %v", c.Request()); apply(c) }
	eachWay(t, func(t *testing.T, send way) {
		r := startRig(t, transport{}, never)
		checksum, refusal := send(r, &api.WriteBatch{Writes: slices.Repeat([]*api.WriteRequest{by("a", "k", 1, 0)}, api.MaxBatch+1)}, new(api.AnswerBatch))
		require.Equal(t, api.Cause_TOO_LARGE, refusal.GetCause())
		require.Equal(t, checksum, refusal.Checksum)

		large := bigWrite(1, api.MaxEventSize).GetWrite()
		_, refusal = send(r, &api.WriteBatch{Writes: slices.Repeat([]*api.WriteRequest{large}, api.MaxBatchSize/large.SizeVT()+1)}, new(api.AnswerBatch))
		require.Equal(t, api.Cause_TOO_LARGE, refusal.GetCause())
		require.Empty(t, refusal.Checksum, "it was not read to its end")
	})
	r := startRig(t, transport{}, never)
	for _, body := range []string{
		`[W]`, `W`, `{"writes":W}`, `{"writes":[W`, `{"writes":[W,]}`, `{"writes":[W W]}`, `{"writes":[W,{"a":tru}]}`,
		`{"writes":[W]} x`, `{"writes":[W],"writes":[]}`, `{"writes":[W],"atomic":true}`, `{"writes":[W,` + strings.Repeat("[", 20000),
	} {
		body = strings.ReplaceAll(body, "W", goodWrite)
		got := r.fetch("/v1/writes", body)
		require.Equal(t, http.StatusBadRequest, got.status, "%.200s", body)
		require.Equal(t, checksumOf([]byte(body)), got.answer(t).Checksum)
	}
	require.Equal(t, http.StatusBadRequest, r.fetch("/v1/writes", "").status)
	garbage := &api.WriteBatch{Writes: []*api.WriteRequest{by("a", "k", 1, 0)}}
	garbage.ProtoReflect().SetUnknown([]byte{0x0a, 0x7f})
	_, refusal := r.byRPC(garbage, new(api.AnswerBatch))
	require.Equal(t, api.Cause_MALFORMED, refusal.GetCause())
}

// holder keeps the calls for one key until they are let go.
type holder struct {
	key   string
	other func(*call.Call)
	mu    sync.Mutex
	held  []*call.Call
}

func (h *holder) submit(c *call.Call) {
	if string(c.Brief().Key()) != h.key {
		h.other(c)
		return
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.held = append(h.held, c)
}

func (h *holder) count() int {
	h.mu.Lock()
	defer h.mu.Unlock()
	return len(h.held)
}

func (h *holder) letGo(answer func(*call.Call)) {
	h.mu.Lock()
	held := h.held
	h.held = nil
	h.mu.Unlock()
	for _, c := range held {
		answer(c)
	}
}

func callStuck(c *call.Call) {
	reply(c, (&api.Answer{Outcome: api.Outcome_UNKNOWN, Cause: api.Cause_TIMED_OUT, Stuck: true}).Response())
}

func TestOneStuckShardLeadsToAllTheOthers(t *testing.T) {
	dead := func(key string) bool { return api.ShardOf(key, testShards)%2 == api.ShardOf("k", testShards)%2 }
	var asked sync.Map
	waiting := make(chan *call.Call, testShards)
	r := startRig(t, transport{}, func(c *call.Call) {
		if _, again := asked.Swap(c.Shard(testShards), true); !dead(c.Request().Key()) {
			applyAsOwner(c)
		} else if again {
			waiting <- c
		} else {
			callStuck(c)
		}
	})
	require.True(t, r.fetch("/v1/record?key=k", "").answer(t).Stuck)
	r.await("the door waits for each dead shard", func() bool { return len(waiting) == testShards/2 })
	for i := range 100 {
		key := fmt.Sprint("parcel/", i)
		require.Equal(t, dead(key), way((*rig).byHTTP).writes(r, by("a", key, 1, 0))[0].Stuck)
	}
}

func TestADeadShardHoldsBackNoOtherAnswer(t *testing.T) {
	eachWay(t, func(t *testing.T, send way) {
		h := &holder{key: "far", other: applyAsOwner}
		r := startRig(t, transport{}, h.submit)
		mixed := []*api.WriteRequest{by("a", "k", 1, 0), by("a", "far", 2, 0), by("a", "k", 3, 0)}
		require.Equal(t, []string{"1 after 0", "STILL_OPEN", "3 after 1"}, summary(send.writes(r, mixed...)))
		r.await("only that write is open", func() bool { return r.calls.work.Load() == 1 })

		// Once the backend calls the shard stuck, only the door's own call waits for it.
		for range 2 {
			h.letGo(callStuck)
			r.await("the door asks for the owner", func() bool { return h.count() == 1 })
			answers := send.writes(r, mixed...)
			require.Equal(t, []string{"1 after 0", "NO_OWNER", "3 after 1"}, summary(answers))
			require.True(t, answers[1].Stuck)
			require.True(t, r.fetch("/v1/history?field=f&wait=1m&key="+keyBeside("far"), "").answer(t).Stuck)
			require.Equal(t, 1, h.count())
		}
		h.letGo(applyAsOwner)
		r.await("the shard is tried again", func() bool { return r.door.stuck.count.Load() == 0 })
		require.Equal(t, []string{"4 after 0"}, summary(send.writes(r, by("a", keyBeside("far"), 4, 0))))
	})
}

func TestAStuckNodeSendsBatchesElsewhere(t *testing.T) {
	t.Parallel()
	h := &holder{key: "far", other: applyAsOwner}
	r := startRig(t, transport{}, h.submit)
	defer h.letGo(applyAsOwner)
	cause := func() api.Cause { return way((*rig).byHTTP).writes(r, by("a", "far", 1, 0))[0].Cause }
	require.Equal(t, api.Cause_STILL_OPEN, cause())
	for range timeout.Reply / timeout.Batch {
		cause()
	}
	r.await("the node says that it is stuck", func() bool { return cause() == api.Cause_TIMED_OUT })
	h.letGo(applyAsOwner)
	r.await("it is so no more", func() bool { return r.door.overdue.Load() == 0 })
}

func TestEachWriteOfABatchIsChargedAndJudgedByItself(t *testing.T) {
	for name, send := range map[string]way{"http": (*rig).byHTTP, "grpc": (*rig).byRPC} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			eachGuarded(t, func(t *testing.T, start func(func(*call.Call)) *rig, i *issuer) {
				t.Parallel()
				h := &holder{key: "far", other: func(c *call.Call) {
					require.Equal(t, call.SenderOf("a"), c.Sender)
					applyAsOwner(c)
				}}
				r := start(h.submit).as(i, "a")
				require.Equal(t, []string{"1 after 0", "FORBIDDEN", "MALFORMED"},
					summary(send.writes(r, by("a/1", "k", 1, 0), by("b", "k", 2, 0), by("a", api.ClaimKey("b/1"), 3, 0))))

				// The name's other calls leave room for two more.
				r.accounts.mu.Lock()
				account := r.accounts.byName["a"]
				account.countOpen(maxPerClient - 2)
				r.accounts.mu.Unlock()
				require.Equal(t, []string{"1 after 0", "STILL_OPEN", "OVERLOADED"},
					summary(send.writes(r, by("a", "k", 1, 0), by("a", "far", 2, 0), by("a", "k", 3, 0))))
				h.letGo(apply)
				require.EqualValues(t, maxPerClient-2, account.open.Load())

				_, refusal := send(r.asRole(i, "reader", token.Read), new(api.WriteBatch), new(api.AnswerBatch))
				require.Equal(t, api.Cause_FORBIDDEN, refusal.GetCause())
				r.header = ""
				_, refusal = send(r, new(api.WriteBatch), new(api.AnswerBatch))
				require.Equal(t, api.Cause_UNAUTHENTICATED, refusal.GetCause())
			})
		})
	}
}

func TestManyIDsAreLookedUpEachByItself(t *testing.T) {
	eachWay(t, func(t *testing.T, send way) {
		h := &holder{key: "far", other: func(c *call.Call) {
			require.NotNil(t, c.Request().GetOutcome())
			c.Refuse(api.Cause_STILL_OPEN, "why")
		}}
		r := startRig(t, transport{}, h.submit)
		defer h.letGo(apply)
		ids, answers := new(api.IDBatch), new(api.AnswerBatch)
		for i, key := range []string{"k", "", "far", "k"} {
			ids.Ids = append(ids.Ids, &api.WriteID{Client: "a", Seq: testNow + uint64(i), Key: key})
		}
		_, refusal := send(r, ids, answers)
		require.Nil(t, refusal)
		require.Equal(t, []string{"STILL_OPEN", "MALFORMED", "TIMED_OUT", "STILL_OPEN"}, summary(answers.Answers))
	})
}

func TestAStaleReadMayOutlastItsShardsOwner(t *testing.T) {
	r := startRig(t, transport{}, func(c *call.Call) {
		if c.MaxStale() > 0 {
			c.Reply(&api.Response{Response: &api.Response_NotFound{NotFound: &api.Empty{}}})
		} else if c.Request().GetRoute() == nil {
			callStuck(c)
		}
	})
	require.True(t, r.fetch("/v1/record?key=k", "").answer(t).Stuck)
	require.True(t, r.fetch("/v1/record?key=k&max_stale=1s", "").answer(t).Stuck)
	require.False(t, r.fetch("/v1/record?key=k&max_stale=1h", "").answer(t).Stuck)
}
