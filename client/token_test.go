package client

import (
	"context"
	"errors"
	"io"
	"net/http"
	"strings"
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
