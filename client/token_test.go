package client

import (
	"context"
	"errors"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/client/session"
)

func TestARenewedTokenGoesOnWithTheSameID(t *testing.T) {
	onFake(t, func(t *testing.T, f *fakeCluster) {
		f.token = "old"
		tap, asked := newTap().lose("a", 0, 1), 0
		c := f.dial(Config{Token: "old", Tap: tap, RenewToken: func(context.Context) (string, error) {
			if asked++; asked < 4 {
				return "", errors.New("the token service is away")
			}
			return "new", nil
		}})
		a := issue(t.Context(), c, key, "a")
		time.Sleep(fakeCommit)
		f.with(func() { f.token = "new" })
		tap.link().Break()
		b := issue(t.Context(), c, key, "b")
		a.applied(t)
		b.applied(t)
		require.Equal(t, []string{"a", "b"}, f.history(key))
		require.Equal(t, 4, asked)
	})
}

func TestARenewedTokenThatIsRefusedLeavesTheOutcomeUnknown(t *testing.T) {
	onFake(t, func(t *testing.T, f *fakeCluster) {
		f.token = "old"
		tap := newTap().lose("a", 0, always)
		c := f.dial(Config{Token: "old", Tap: tap, RenewToken: func(context.Context) (string, error) { return "wrong", nil }})
		a := issue(t.Context(), c, key, "a")
		f.with(func() { f.token = "new" })
		tap.link().Break()
		a.saved(t)
	})
}

func TestADialEndsOnlyOnceNoOtherNodeTakesTheToken(t *testing.T) {
	for _, tt := range []struct{ refusing, dead int }{{1, 0}, {2, 0}, {1, 1}, {3, 0}, {1, 2}} {
		onFake(t, func(t *testing.T, f *fakeCluster) {
			config := Config{Token: "new"}
			for i, n := range f.nodes {
				if config.Addrs = append(config.Addrs, n.addr); i < tt.refusing {
					n.token = "old"
				} else if i < tt.refusing+tt.dead {
					f.fail(i, killed, 0)
				}
			}
			for range 30 {
				ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
				c, err := Dial(ctx, f.complete(config))
				if cancel(); tt.refusing+tt.dead < len(f.nodes) {
					require.NoError(t, err, "%+v", tt)
					c.Close()
				} else {
					requireCause(t, err, api.Cause_UNAUTHENTICATED)
				}
			}
		})
	}
}

func TestALapsedTokenSaysNothingAboutAnID(t *testing.T) {
	for _, kind := range []session.Kind{session.Write, session.Retry, session.Cancel, session.Outcome} {
		w := newRequest(kind, SavedWrite{ID: ID{Seq: 1}})
		w.call.Attempts = 1
		require.True(t, w.mayHideAWrite(api.Cause_UNAUTHENTICATED))
		require.Equal(t, kind != session.Write, w.mayHideAWrite(api.Cause_FORBIDDEN))
	}
}

func TestAGatewaysRefusalSettlesNothing(t *testing.T) {
	for _, status := range []int{http.StatusUnauthorized, http.StatusForbidden} {
		page := &http.Response{StatusCode: status, Body: io.NopCloser(strings.NewReader("<p>Sign in. You sent Bearer secret"))}
		err := failureOf(page, "secret")
		require.NotErrorIs(t, err, ErrInvalid)
		require.NotContains(t, err.Error(), "secret")
		require.Equal(t, status == http.StatusUnauthorized, errors.Is(err, errGatewayWantsToken))
	}
}

func TestTheEndOfATokenDropsNoOutcome(t *testing.T) {
	inBothStyles(t, func(t *testing.T, f *fakeCluster, config Config) {
		var renewable atomic.Bool
		config.RenewToken = func(context.Context) (string, error) {
			if !renewable.Load() {
				return "", errors.New("the token service is away")
			}
			return "new", nil
		}
		c := f.dial(config)
		f.with(func() { f.nodes[0].health = ownerless })
		open := issue(t.Context(), c, key, "open")
		time.Sleep(fakeCommit)
		f.with(func() {
			f.token = "new"
			f.answer = func(*fakeNode, *api.Request) *api.Response { return refusal(api.Cause_UNAUTHENTICATED) }
		})
		refused := issue(t.Context(), c, key, "refused")
		time.Sleep(time.Second)
		// It must get no id, which would only age.
		requireOnly(t, issue(within(t, time.Second), c, keyOn(3), "late").wait(t), ErrNotSent)
		f.with(func() { f.nodes[0].health = healthy })
		open.applied(t)

		time.Sleep(fakeCommit)
		require.Zero(t, f.count(connections), "nothing more is owed")
		f.with(func() { f.answer = nil })
		renewable.Store(true)
		refused.applied(t)
		require.Equal(t, []string{"open", "refused"}, f.history(key))
	})
}

func TestAConnectionThatGoesSilentAtATokensEndIsLeft(t *testing.T) {
	onFake(t, func(t *testing.T, f *fakeCluster) {
		c := f.dial(Config{RenewToken: func(context.Context) (string, error) { return "new", nil }})
		f.with(func() { f.nodes[0].health = ownerless })
		ctx, giveUp := context.WithCancel(t.Context())
		go c.Cancel(ctx, ID{Client: "scanner", Seq: fakeEpoch, Key: key})
		time.Sleep(fakeCommit)
		f.with(func() {
			f.reply(&fakeCall{node: f.nodes[0], request: &api.Request{}, out: f.waiting[0].out}, refusal(api.Cause_UNAUTHENTICATED))
			f.nodes[0].health = paused
		})
		time.Sleep(fakeCommit)
		giveUp()
		time.Sleep(fakeCommit)
		issue(t.Context(), c, keyOn(1), "a").applied(t)
	})
}
