package server

import (
	"context"
	"errors"
	"net/http"
	"os"
	"sync"
	"time"

	"github.com/parcelwise/waybill/internal/model/call/fair"
)

// charged has each request bear its token's name, for package fair. It lies before all routes and methods, so none can lack that.
func charged(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		ctx, cancel := context.WithCancel(r.Context())
		defer cancel()
		exchange := &recallable{ResponseWriter: w, cancel: cancel}
		defer exchange.end()
		next.ServeHTTP(exchange, r.WithContext(fair.Charge(ctx, passOf(r).sender(), func() { go exchange.recall() })))
	})
}

// recallable is the way back for a request that may be ended while it waits for its client. The client sees a broken connection, which means UNKNOWN.
type recallable struct {
	http.ResponseWriter
	cancel func()

	mu sync.Mutex
	// over is set once the deadlines must stay as they are: they have ended the request, or are the next one's.
	over bool
}

func (e *recallable) recall() {
	_ = e.control(func(c *http.ResponseController) error { // If that fails, the client is gone.
		e.over = true
		past := time.Unix(1, 0)
		return errors.Join(c.SetWriteDeadline(past), c.SetReadDeadline(past))
	})
	e.cancel()
}

func (e *recallable) end() {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.over {
		panic(http.ErrAbortHandler) // So the server gives no other request a connection whose deadlines have passed.
	}
	e.over = true
}

func (e *recallable) control(use func(*http.ResponseController) error) error {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.over {
		return os.ErrDeadlineExceeded
	}
	return use(http.NewResponseController(e.ResponseWriter))
}

func (e *recallable) SetReadDeadline(at time.Time) error {
	return e.control(func(c *http.ResponseController) error { return c.SetReadDeadline(at) })
}

func (e *recallable) SetWriteDeadline(at time.Time) error {
	return e.control(func(c *http.ResponseController) error { return c.SetWriteDeadline(at) })
}

func (e *recallable) Flush() { e.ResponseWriter.(http.Flusher).Flush() }

func (e *recallable) FlushError() error { return http.NewResponseController(e.ResponseWriter).Flush() }

func (e *recallable) Unwrap() http.ResponseWriter { return e.ResponseWriter }
