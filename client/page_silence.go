package client

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net/http"
	"sync/atomic"
	"time"
)

// A node that is cut off looks like one that waits for news, or like a slow link. So when its answer is overdue, it races
// some other nodes to a probe. If it loses by far, the request goes to the winner. On a slow link all are slow, and it stays.

const (
	// pageQuiet is the least time without a byte that starts a race, and the least that the node then gets.
	pageQuiet = time.Second
	// pageGrace is added to the time that a node may wait for news.
	pageGrace = 250 * time.Millisecond
	// raceMargin is how many times as long as the winner the node may take.
	raceMargin = 4
	// racers bounds the other nodes that are asked.
	racers = 6
)

var errNodeSilent = errors.New("a node has gone silent, while another answers")

// heardBody notes that bytes have come.
type heardBody struct {
	io.ReadCloser
	heard *atomic.Bool
}

func (b heardBody) Read(p []byte) (int, error) {
	defer b.heard.Store(true)
	return b.ReadCloser.Read(p)
}

// awaitSilence returns errNodeSilent once it has given the turn to another node, or else nil when ctx ends.
func (s *pageSource) awaitSilence(ctx context.Context, urls []string, turn int64, wait time.Duration, heard *atomic.Bool) error {
	for quiet := max(wait+pageGrace, pageQuiet); ; quiet = pageQuiet {
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(quiet):
		}
		if heard.Swap(false) || len(urls) == 1 {
			continue
		}
		if winner, lost := s.race(ctx, urls, int(turn%int64(len(urls)))); lost && !heard.Load() {
			s.turn.CompareAndSwap(turn, int64(winner))
			return errNodeSilent
		}
	}
}

func (s *pageSource) race(ctx context.Context, urls []string, own int) (winner int, lost bool) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	began, ready := time.Now(), make(chan int, racers)
	go func() {
		if s.probe(ctx, urls[own]) != 0 {
			cancel()
		}
	}()
	for _, step := range rand.Perm(len(urls) - 1)[:min(racers, len(urls)-1)] {
		go func() {
			if other := (own + 1 + step) % len(urls); s.probe(ctx, urls[other]) == http.StatusOK {
				ready <- other
			}
		}()
	}
	select {
	case <-ctx.Done():
		return 0, false
	case winner = <-ready:
	}
	select {
	case <-ctx.Done():
		return 0, false
	case <-time.After(time.Until(began.Add(max(raceMargin*time.Since(began), pageQuiet)))):
		return winner, true
	}
}

// probe returns the status with which a node says whether it takes clients, or 0.
func (s *pageSource) probe(ctx context.Context, url string) int {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url+"/readyz?traffic", nil)
	if err != nil {
		return 0
	}
	request.Close = true
	response, err := s.http.RoundTrip(request)
	if err != nil {
		return 0
	}
	response.Body.Close()
	return response.StatusCode
}
