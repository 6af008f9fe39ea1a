package desk

import (
	"cmp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

type visits struct {
	Desk
	t   *testing.T
	now time.Time
}

func (v *visits) ask(req Request) Answer {
	if req.Rounds == nil {
		req.Rounds = make([]uint32, 20)
	}
	req.Most = cmp.Or(req.Most, len(req.Wants))
	answer, err := v.Serve(&req, v.now)
	require.NoError(v.t, err)
	return answer
}

// both returns a desk at which the workers a and b have met.
func both(t *testing.T) *visits {
	v := &visits{t: t}
	for _, name := range []string{"a", "b", "a"} {
		v.ask(Request{Worker: name})
	}
	return v
}

func TestARunCountsOnNothingFromOneThatDiedBeforeItBegan(t *testing.T) {
	v, rounds, piece := &visits{t: t}, make([]uint32, 20), []Claim{{Piece: 3}}
	rounds[3] = 1
	v.ask(Request{Worker: "dead", Rounds: rounds})
	v.now = v.now.Add(Lease)
	require.NotContains(t, v.ask(Request{Worker: "next"}).Rounds, uint32(1))
	v.now = v.now.Add(1)
	require.Equal(t, piece, v.ask(Request{Worker: "next", Wants: piece}).Granted)
}

func TestAPieceIsGivenOutAgainOnlyIfItsWorkerFallsSilent(t *testing.T) {
	v, piece := both(t), []Claim{{Piece: 3}}
	require.Equal(t, piece, v.ask(Request{Worker: "a", Wants: piece}).Granted)
	for range 3 {
		v.now = v.now.Add(Lease)
		require.Empty(t, v.ask(Request{Worker: "b", Wants: piece}).Granted)
		v.ask(Request{Worker: "a", Holds: piece, Notice: []byte("1")})
	}
	require.NotNil(t, v.ask(Request{Worker: "b"}).Notice)
	v.now = v.now.Add(Lease + 1)
	answer := v.ask(Request{Worker: "b", Wants: piece})
	require.Equal(t, piece, answer.Granted)
	require.Nil(t, answer.Notice)
	require.Equal(t, piece, v.ask(Request{Worker: "a", Holds: piece}).Others)
	require.Empty(t, v.ask(Request{Worker: "b", Holds: piece}).Others)
}

func TestAPieceThatIsDoneIsNotGivenToOneWhoDidNotKnow(t *testing.T) {
	v, rounds := both(t), make([]uint32, 20)
	rounds[3] = 1
	v.ask(Request{Worker: "a", Rounds: rounds})
	require.Empty(t, v.ask(Request{Worker: "b", Wants: []Claim{{Piece: 3}}}).Granted)
	require.NotEmpty(t, v.ask(Request{Worker: "b", Wants: []Claim{{Piece: 3, Round: 1}}}).Granted)
	v.ask(Request{Worker: "a", Leaves: true})
	v.ask(Request{Worker: "b", Leaves: true})
	require.Zero(t, v.ask(Request{Worker: "c"}).Rounds[3], "a later run counts on nothing")
}

func TestAllWorkersTogetherKeepToANodesPlaces(t *testing.T) {
	v := &visits{t: t}
	var wants []Claim
	for piece := range uint32(20) {
		wants = append(wants, Claim{Piece: piece, Node: 1})
	}
	require.Len(t, v.ask(Request{Worker: "a", Wants: wants, Most: 5}).Granted, 5)
	v.ask(Request{Worker: "b"})
	v.ask(Request{Worker: "a", Holds: wants[:5]})
	require.Len(t, v.ask(Request{Worker: "b", Wants: wants}).Granted, PerNode-5)
	require.Len(t, v.ask(Request{Worker: "a", Wants: wants}).Granted, PerNode/2, "the first worker leaves the second its share")
}

func TestANewDeskFirstHearsWhatWorkersHold(t *testing.T) {
	v, wants := both(t), []Claim{{Piece: 1}, {Piece: 2}}
	answer := v.ask(Request{Worker: "a", Desk: "lost", Wants: wants})
	require.Empty(t, answer.Granted)
	v.now = v.now.Add(Lease)
	v.ask(Request{Worker: "b", Desk: "lost", Holds: wants[:1]})
	require.Equal(t, wants[1:], v.ask(Request{Worker: "a", Desk: answer.Desk, Wants: wants}).Granted)
}

func TestAPieceOutsideTheJobIsRefused(t *testing.T) {
	_, err := new(Desk).Serve(&Request{Rounds: make([]uint32, 2), Wants: []Claim{{Piece: 2}}, Most: 1}, time.Now())
	require.Error(t, err)
}
