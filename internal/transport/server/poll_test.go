package server

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/model/call"
)

// The poll that is abandoned must end while an earlier one can still be answered.
func TestAPollWhoseClientHasHungUpFreesItsConnection(t *testing.T) {
	held := make(chan *call.Call, 2)
	r := startRig(t, transport{}, func(c *call.Call) { held <- c })
	poll := func(ctx context.Context) int {
		answer := httptest.NewRecorder()
		r.http.Handler.ServeHTTP(answer, httptest.NewRequestWithContext(r.welcome(ctx, nil), http.MethodGet, "http://store.example/v1/history?key=k&field=f&cursor=new", nil))
		return answer.Code
	}
	status := make(chan int, 1)
	go func() { status <- poll(t.Context()) }()
	earlier := <-held
	hungUp, hangUp := context.WithCancel(t.Context())
	hangUp()
	poll(hungUp)
	for _, c := range []*call.Call{earlier, <-held} {
		reply(c, &api.Response{Response: &api.Response_History{History: &api.HistoryPage{}}})
	}
	require.Equal(t, http.StatusOK, <-status)
}

// The backend still holds the call, so hanging up must not make room for more.
func TestAnAbandonedPollIsChargedToItsNameUntilItsCallEnds(t *testing.T) {
	held := make(chan *call.Call, 1)
	r := startRig(t, transport{}, func(c *call.Call) { held <- c })
	p, abandoned := &pass{account: new(account)}, make(chan struct{})
	close(abandoned)
	r.door.ask(p, &api.Request{Request: &api.Request_History{History: &api.HistoryRequest{Key: "k", Field: "f", Cursor: "new"}}}, abandoned)
	require.NotZero(t, p.account.open.Load())
	require.Equal(t, p.account.open.Load(), r.calls.work.Load())

	reply(<-held, &api.Response{Response: &api.Response_History{History: &api.HistoryPage{}}})
	require.Zero(t, p.account.open.Load())
	require.Zero(t, r.calls.work.Load())
}
