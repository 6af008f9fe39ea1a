package server

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/model/call"
	"github.com/parcelwise/waybill/internal/transport/turn"
)

const allOriginals = 1 << 20

type copiesRig struct {
	copies
	now         time.Time
	clusterTime uint64
	lastOnly    bool
	room        atomic.Int64
}

func frame(tag uint64, key string) []byte {
	request := write(0, key)
	request.Tag = tag
	return api.AppendMessage(nil, request)
}

func (r *copiesRig) recognize(tag uint64, key string) (*keptAnswer, bool) {
	_, answer, isCopy := r.copies.recognize(frame(tag, key), r.now, func() uint64 { return r.clusterTime }, r.lastOnly)
	return answer, isCopy
}

func (r *copiesRig) expire(after time.Duration, behind bool) {
	r.copies.expire(r.now.Add(after), func() uint64 { return r.clusterTime + uint64(after.Microseconds()) }, behind)
}

// repeat sends a write twice, and returns the second, which is the first to be remembered.
func (r *copiesRig) repeat(t *testing.T, key string) *original {
	r.now, r.clusterTime, r.vacancies = time.Now(), testNow, &r.room
	r.room.Store(allOriginals)
	require.Nil(t, r.note(frame(1, key), testNow, time.Minute, r.now), "a calm stream remembers nothing")
	return r.note(frame(2, key), testNow, time.Minute, r.now)
}

func TestCopiesShareTheOriginalsAnswerInsideTheWindow(t *testing.T) {
	var r copiesRig
	o := r.repeat(t, "k")
	answer, isCopy := r.recognize(300, "k")
	require.True(t, isCopy)
	require.Nil(t, answer)
	_, isCopy = r.recognize(4, "other")
	require.False(t, isCopy, "an id reused with other content must reach the owner")

	applied := &api.Answer{Outcome: api.Outcome_APPLIED}
	require.Equal(t, []uint64{300}, r.settle(o, applied.Response()))
	answer, _ = r.recognize(5, "k")
	require.Equal(t, api.AppendMessage(nil, applied.Response()), answer.encoded)

	r.clusterTime += uint64(time.Minute.Microseconds())
	_, isCopy = r.recognize(6, "k")
	require.False(t, isCopy, "only the owner can say whether it has expired")
}

func TestCopyPastTheWindowDoesNotJoinAnOpenOriginal(t *testing.T) {
	var r copiesRig
	r.repeat(t, "k")
	r.clusterTime += uint64(time.Minute.Microseconds())
	_, isCopy := r.recognize(3, "k")
	require.False(t, isCopy)
}

func TestNoCopyIsRecognizedWhileTheTimeIsUnknown(t *testing.T) {
	var r copiesRig
	r.repeat(t, "k")
	r.clusterTime = 0
	_, isCopy := r.recognize(3, "k")
	require.False(t, isCopy)
}

func TestUnknownIsNotRemembered(t *testing.T) {
	var r copiesRig
	r.settle(r.repeat(t, "k"), overloaded("busy").Response())
	_, isCopy := r.recognize(3, "k")
	require.False(t, isCopy)
}

func TestAnAnswerIsKeptUntilTheStreamIsReadPastItsCopies(t *testing.T) {
	var r copiesRig
	applied := (&api.Answer{Outcome: api.Outcome_APPLIED}).Response()
	applied.Now = testNow
	r.settle(r.repeat(t, "k"), applied)
	r.expire(calmTime, true)
	_, isCopy := r.recognize(3, "k")
	require.True(t, isCopy, "however long the copy lay in the socket")

	r.note(frame(4, "later"), testNow+uint64(copyMemory.Microseconds())+1, time.Minute, r.now)
	r.expire(0, true)
	_, isCopy = r.recognize(5, "k")
	require.False(t, isCopy)
}

func TestAStreamThatIsReadToItsEndKeepsNoOldAnswers(t *testing.T) {
	var r copiesRig
	r.settle(r.repeat(t, "k"), &api.Response{Now: testNow})
	r.expire(copyMemory, false)
	require.Len(t, r.byContent, 1)
	r.expire(copyMemory+time.Millisecond, false)
	require.Empty(t, r.byContent, "however slow the client's clock is")
}

func TestAllStreamsTogetherRememberABoundedNumber(t *testing.T) {
	var vacancies atomic.Int64
	vacancies.Store(100)
	streams := make([]copies, 3)
	remembered := 0
	for i := range streams {
		streams[i].vacancies = &vacancies
		for key := range 80 {
			streams[i].note(frame(1, fmt.Sprint(key)), testNow, time.Minute, time.Now())
		}
		remembered += len(streams[i].byContent)
	}
	require.Equal(t, 100, remembered)
	for i := range streams {
		streams[i].close()
	}
	require.EqualValues(t, 100, vacancies.Load())
}

func TestTheLastCopyTakesThePlaceOfOneThatWaits(t *testing.T) {
	r := copiesRig{lastOnly: true}
	o := r.repeat(t, "k")
	for tag := range uint64(2 * maxCopies) {
		_, isCopy := r.recognize(3+tag, "k")
		require.True(t, isCopy)
	}
	require.Equal(t, []uint64{2 + 2*maxCopies}, r.settle(o, served))
}

func overloadedStream(t *testing.T) *stream {
	s := strictServer(t)
	s.overloaded = func() bool { return true }
	s.window.Store(int64(time.Minute))
	return newStream(s, new(pass), nil, nobody{})
}

func TestAnOverloadedNodeReadsNoMoreCopiesUntilItHasAnswered(t *testing.T) {
	eachTransport(t, func(t *testing.T, via transport) {
		calls := make(chan *call.Call, 3)
		r := startRig(t, via, func(c *call.Call) { calls <- c })
		r.backend.overloaded.Store(true)
		p := r.dial(write(1, "k"), write(1, "k"), write(1, "k"))
		open := []*call.Call{<-calls, <-calls}
		r.await("the stream is held", func() bool {
			p.send(write(1, "k"))
			return r.calls.held.Load() == 1
		})
		p.send(write(2, "new"))
		require.Zero(t, p.receive().Tag, "it is told that it waits")
		require.Empty(t, calls)

		for _, c := range open {
			apply(c)
		}
		require.Equal(t, "new", (<-calls).Request().Key())
	})
}

func TestOnlyAStreamThatSendsCopiesIsMadeToWaitForItsReplies(t *testing.T) {
	const usual = time.Millisecond
	st := overloadedStream(t)
	patienceAfter := func(key string, times int) time.Duration {
		for range times {
			st.in.filled(copy(st.room(true), api.AppendFrame(nil, rawMessage(frame(1, key)))))
		}
		st.takeTurn(time.Now())
		return st.patience(usual)
	}
	require.Equal(t, usual, patienceAfter("a", 1))
	require.Equal(t, crudePatience, patienceAfter("a", 3))
	require.Equal(t, usual, patienceAfter("b", 1))
}

func TestAnOverloadedNodeHangsUpOnlyOnABacklogOfCopies(t *testing.T) {
	// read gives the stream turns until it has read the writes, each with its copies.
	read := func(st *stream, writes, copies int) {
		var input []byte
		for key := range writes {
			for range 1 + copies {
				input = api.AppendFrame(input, rawMessage(frame(1, fmt.Sprint(key))))
			}
		}
		for len(input) > 0 && !st.failed.Load() {
			n := copy(st.room(false), input)
			st.in.filled(n)
			for input = input[n:]; st.in.ready(); {
				st.takeTurn(time.Now())
			}
		}
	}
	st := overloadedStream(t)
	read(st, 1000, turn.FairCopies)
	require.False(t, st.failed.Load(), "a fair number of copies")
	for range 10 {
		read(st, 1, turn.MaxExcess/2)
	}
	require.False(t, st.failed.Load(), "it is read to its end each time")
	read(st, 100, 100)
	require.True(t, st.failed.Load())
}

func TestAnOverloadedNodeAnswersTheLastCopyOfEachWrite(t *testing.T) {
	st := overloadedStream(t)
	totals := map[string]int64{"a": 1, "b": 2}
	st.copies.note(frame(1, "a"), testNow, time.Minute, time.Now())
	for key, total := range totals {
		answer := &api.Answer{Outcome: api.Outcome_APPLIED, Results: []*api.Result{{Result: &api.Result_Total{Total: total}}}}
		st.copies.settle(st.copies.note(frame(2, key), testNow, time.Minute, time.Now()), answer.Response())
	}

	for range 2 {
		turn := st.beginTurn(time.Now())
		for tag, key := range []string{"a", "a", "b", "a", "b", "a"} {
			st.in.filled(copy(st.room(true), api.AppendFrame(nil, rawMessage(frame(uint64(10+tag), key)))))
			turn.take()
		}
		turn.end()

		got := map[uint64]int64{}
		for _, response := range drain(t, &st.out) {
			got[response.Tag] = response.GetAnswer().Results[0].GetTotal()
		}
		require.Equal(t, map[uint64]int64{15: totals["a"], 14: totals["b"]}, got)
	}
}

func TestEveryCopyGetsTheAnswerUnderItsOwnTag(t *testing.T) {
	eachTransport(t, func(t *testing.T, via transport) {
		applied := &api.Answer{Outcome: api.Outcome_APPLIED, Results: []*api.Result{{Result: &api.Result_Total{Total: 7}}}}
		var submitted atomic.Int64
		r := startRig(t, via, func(c *call.Call) {
			submitted.Add(1)
			reply(c, applied.Response())
		})
		p, tag := r.dial(), uint64(0)
		for _, count := range []int{1, 1, 2000} {
			owed, requests := map[uint64]bool{}, make([]*api.Request, count)
			for i := range requests {
				tag++
				requests[i], owed[tag] = write(0, "k"), true
				requests[i].Tag = tag
			}
			p.send(requests...)
			for range count {
				response := p.receiveAnswer()
				require.True(t, applied.EqualVT(response.GetAnswer()) && response.Now == testNow, response)
				delete(owed, response.Tag)
			}
			require.Empty(t, owed)
		}
		require.EqualValues(t, 2, submitted.Load())
	})
}

func TestCopiesAreBounded(t *testing.T) {
	var r copiesRig
	o := r.repeat(t, "k")
	for tag := range uint64(2 * maxCopies) {
		r.recognize(3+tag, "k")
	}
	require.Len(t, o.waiting, maxCopies)
	for i := range 2 * maxOriginals {
		r.note(frame(1, string(rune('a'+i))), testNow, time.Minute, r.now)
	}
	require.Len(t, r.byContent, maxOriginals)
	r.expire(2*calmTime, true)
	require.Nil(t, r.byContent)
	require.EqualValues(t, allOriginals, r.room.Load())
}
