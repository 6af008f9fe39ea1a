package client

import (
	"crypto/rand"
	"errors"
	"net/http"
	"sync/atomic"

	"github.com/parcelwise/waybill/api"
)

// ownAnswers gives each request no answer but its own, which over HTTP/1.1 only a header shows.
type ownAnswers struct {
	*http.Transport
	// wary is set once an answer has not named its request. No connection is then used twice.
	wary atomic.Bool
}

// RoundTrip changes the request, which must be the caller's own.
func (o *ownAnswers) RoundTrip(request *http.Request) (*http.Response, error) {
	tag := rand.Text()
	request.Header.Set(api.RequestHeader, tag)
	if request.Close = o.wary.Load(); request.Close {
		o.CloseIdleConnections()
	}
	response, err := o.Transport.RoundTrip(request)
	if err != nil || response.Header.Get(api.RequestHeader) == tag {
		return response, err
	}
	if o.wary.Store(true); response.Header.Get(api.RequestHeader) == "" {
		return response, nil
	}
	response.Body.Close()
	return nil, errors.New("the answer was that of another request")
}
