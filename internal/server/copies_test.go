package server

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
)

type copiesRig struct {
	copies
	now         time.Time
	clusterTime uint64
}

func frame(tag uint64, key string) []byte {
	request := write(0, key)
	request.Tag = tag
	return api.AppendMessage(nil, request)
}

func (r *copiesRig) recognize(tag uint64, key string) (*api.Answer, bool) {
	_, answer, isCopy := r.copies.recognize(frame(tag, key), r.now, func() uint64 { return r.clusterTime })
	return answer, isCopy
}

// repeat sends a write twice, and returns the second, which is the first to be remembered.
func (r *copiesRig) repeat(t *testing.T, key string) *original {
	r.now, r.clusterTime = time.Now(), testNow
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
	require.Same(t, applied, answer)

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

func TestUnknownIsNotRemembered(t *testing.T) {
	var r copiesRig
	r.settle(r.repeat(t, "k"), overloaded("busy").Response())
	_, isCopy := r.recognize(3, "k")
	require.False(t, isCopy)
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
	r.expire(r.now.Add(2 * calmTime))
	require.Nil(t, r.byContent)
}
