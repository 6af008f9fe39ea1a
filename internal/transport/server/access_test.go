package server

import (
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"strconv"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	dto "github.com/prometheus/client_model/go"
	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/auth/token"
	"github.com/parcelwise/waybill/internal/model/call"
	"github.com/parcelwise/waybill/internal/transport/turn"
)

// issuer makes a rig's tokens, and can revoke them all.
type issuer struct {
	key     ed25519.PrivateKey
	revoked atomic.Bool
}

func (*issuer) Known() bool                 { return true }
func (*issuer) CutOff(string, time.Time)    {}
func (i *issuer) Revoked(token.Claims) bool { return i.revoked.Load() }

func guarded(via transport) (transport, *issuer) {
	public, key, _ := ed25519.GenerateKey(nil)
	i := &issuer{key: key}
	via.tokens = &token.Checker{Keys: func() []ed25519.PublicKey { return []ed25519.PublicKey{public} }, Revocations: i}
	return via, i
}

// eachGuarded runs a test on a server with TLS and tokens, both polled and pumped.
func eachGuarded(t *testing.T, test func(t *testing.T, start func(func(*call.Call)) *rig, i *issuer)) {
	for _, via := range transports {
		if !via.secure {
			continue
		}
		t.Run(via.name, func(t *testing.T) {
			via, i := guarded(via)
			test(t, func(submit func(*call.Call)) *rig { return startRig(t, via, submit) }, i)
		})
	}
}

// as makes the rig's next connections those of a client.
func (r *rig) as(i *issuer, name string) *rig { return r.asRole(i, name, token.Write) }

func (r *rig) asRole(i *issuer, name string, role token.Role) *rig {
	text, err := token.Issue(i.key, token.Claims{Name: name, Role: role, Issued: time.Now(), Expires: time.Now().Add(time.Hour)})
	require.NoError(r.t, err)
	r.header = "Authorization: Bearer " + text + "\r\n"
	return r
}

func writeAs(name string, tag uint64, key string) *api.Request {
	request := write(tag, key)
	request.GetWrite().Client = name
	return request
}

// once sends one request on a connection of its own, and reads until the server hangs up.
func (r *rig) once(path string) string {
	conn, err := tls.Dial("tcp", r.address, r.tls)
	require.NoError(r.t, err)
	defer conn.Close()
	require.NoError(r.t, conn.SetDeadline(time.Now().Add(eventually)))
	_, err = io.WriteString(conn, "GET "+path+" HTTP/1.1\r\nHost: node\r\n"+r.header+"\r\n")
	require.NoError(r.t, err)
	answer, err := io.ReadAll(conn)
	require.NoError(r.t, err)
	return string(answer)
}

func TestAStrangerGetsOneAnswerForEachHandshake(t *testing.T) {
	eachGuarded(t, func(t *testing.T, start func(func(*call.Call)) *rig, _ *issuer) {
		r := start(apply)
		require.Contains(t, r.once("/readyz"), http.StatusText(http.StatusOK))
		require.Contains(t, r.once("/v1/time"), "UNAUTHENTICATED")
	})
}

func TestAStartingNodeTurnsAwayWithTheTime(t *testing.T) {
	eachGuarded(t, func(t *testing.T, start func(func(*call.Call)) *rig, _ *issuer) {
		r := start(apply)
		r.backend.starting.Store(true)
		time.AfterFunc(100*time.Millisecond, func() { r.backend.starting.Store(false) })
		require.Contains(t, r.once("/v1/outcome"), `"now":"`)
	})
}

func TestARevokedStreamIsAnsweredAndEnded(t *testing.T) {
	eachGuarded(t, func(t *testing.T, start func(func(*call.Call)) *rig, i *issuer) {
		calls := make(chan *call.Call, 2)
		p := start(func(c *call.Call) { calls <- c }).as(i, "a").dial(writeAs("a", 1, "k"))
		open := <-calls
		i.revoked.Store(true)
		require.Equal(t, api.Cause_UNAUTHENTICATED, p.receive().GetAnswer().GetCause())
		p.send(writeAs("a", 2, "k"))
		require.Equal(t, api.Cause_UNAUTHENTICATED, p.receiveAnswer().GetAnswer().GetCause())
		require.Empty(t, calls)

		apply(open)
		require.Equal(t, api.Outcome_APPLIED, p.receiveAnswer().GetAnswer().GetOutcome())
		_, err := p.read()
		require.ErrorIs(t, err, io.EOF)
	})
}

func TestAWaitingReadGetsNoEventOnceItsTokenIsRevoked(t *testing.T) {
	tell := func(c *call.Call) {
		reply(c, &api.Response{Response: &api.Response_History{History: &api.HistoryPage{Events: []*api.Event{{Event: "afterwards"}}}}})
	}
	eachGuarded(t, func(t *testing.T, start func(func(*call.Call)) *rig, i *issuer) {
		r := start(func(c *call.Call) { i.revoked.Store(true); tell(c) }).as(i, "a")
		r.header += "Connection: close\r\n"
		require.Contains(t, r.once("/v1/history?key=k&field=f&wait=5s"), "UNAUTHENTICATED")
	})
	eachGuarded(t, func(t *testing.T, start func(func(*call.Call)) *rig, i *issuer) {
		calls := make(chan *call.Call, 1)
		read := &api.Request{Tag: 7, Request: &api.Request_History{History: &api.HistoryRequest{Key: "k", Field: "f"}}}
		p := start(func(c *call.Call) { calls <- c }).as(i, "a").dial(read)
		open := <-calls
		i.revoked.Store(true)
		require.Equal(t, api.Cause_UNAUTHENTICATED, p.receive().GetAnswer().GetCause())
		tell(open)
		response := p.receiveAnswer()
		require.Equal(t, read.Tag, response.Tag)
		require.Equal(t, api.Cause_UNAUTHENTICATED, response.GetAnswer().GetCause())
	})
}

func TestMoreConnectionsGainAClientNothing(t *testing.T) {
	eachGuarded(t, func(t *testing.T, start func(func(*call.Call)) *rig, i *issuer) {
		const each = maxPerClient / 8
		held := make(chan *call.Call, connectionsPerClient*each)
		r := start(func(c *call.Call) {
			if c.Request().GetWrite().Client == "flood" {
				held <- c
			} else {
				apply(c)
			}
		}).as(i, "flood")
		var flood []*peer
		for range connectionsPerClient {
			flood = append(flood, r.dial())
		}
		require.Contains(t, r.once("/v1/time"), "flood has its 16 connections")

		for _, p := range flood {
			for tag := range uint64(each) {
				p.send(writeAs("flood", tag+1, strconv.Itoa(int(tag))))
			}
			p.send(ping(each + 1))
			for p.receiveAnswer().Tag <= each {
			}
		}
		require.LessOrEqual(t, len(held), maxPerClient)
		r.eachStream(func(st *stream) { require.Equal(t, turn.Frames/connectionsPerClient, st.turnSize()) })

		// Hanging up frees its connections, and not its open work.
		for _, p := range flood {
			p.conn.Close()
		}
		r.await("the connections are gone", func() bool { return r.connections.Load() == 0 })
		require.Equal(t, api.Cause_OVERLOADED, r.dial(writeAs("flood", 1, "0")).receiveAnswer().GetAnswer().GetCause())
		require.Equal(t, api.Outcome_APPLIED, r.as(i, "b").dial(writeAs("b", 1, "0")).receiveAnswer().GetAnswer().GetOutcome())
		for len(held) > 0 {
			apply(<-held)
		}
	})
}

func TestOneNameCannotFillTheBuffers(t *testing.T) {
	eachGuarded(t, func(t *testing.T, start func(func(*call.Call)) *rig, i *issuer) {
		r := start(apply)
		large := func(name string) *api.Request {
			request := bigWrite(1, api.MaxEventSize)
			request.GetWrite().Client = writeAs(name, 1, "k").GetWrite().Client
			return request
		}

		hoarder := r.as(i, "hoarder").dial()
		hoarder.send(large("hoarder"))
		require.Equal(t, api.Outcome_APPLIED, hoarder.receiveAnswer().GetAnswer().GetOutcome())
		var held *buffers
		r.eachStream(func(st *stream) { held = st.out.buffered })
		held.take(held.limit())
		defer held.take(-held.limit())
		hoarder.send(large("hoarder"))
		require.Equal(t, api.Cause_OVERLOADED, hoarder.receive().GetAnswer().GetCause())

		honest := r.as(i, "honest").dial()
		honest.send(large("honest"))
		require.Equal(t, api.Outcome_APPLIED, honest.receiveAnswer().GetAnswer().GetOutcome())
	})
}

func TestChoresAreRationed(t *testing.T) {
	eachGuarded(t, func(t *testing.T, start func(func(*call.Call)) *rig, i *issuer) {
		began, p := time.Now(), start(apply).as(i, "a").dial()
		for range choresPerClient * 3 / 2 {
			p.send(ping(1))
			p.receiveAnswer()
		}
		require.Greater(t, time.Since(began), 400*time.Millisecond)
	})
}

func TestSilentStrangersCannotKeepClientsOut(t *testing.T) {
	eachGuarded(t, func(t *testing.T, start func(func(*call.Call)) *rig, i *issuer) {
		r := start(apply).as(i, "a")
		before := r.dial()
		elsewhere := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 9)}}
		size := min(maxStrangers, r.maxConnections/4)
		for range size + 50 {
			conn, err := elsewhere.Dial("tcp", r.address)
			if errors.Is(err, syscall.EADDRNOTAVAIL) {
				t.Skip("this machine has only one loopback address")
			}
			require.NoError(t, err)
			defer conn.Close()
		}
		r.await("the limiter drops some", func() bool {
			var drops dto.Metric
			return r.metrics.drops.WithLabelValues(droppedStranger).Write(&drops) == nil && drops.GetCounter().GetValue() >= 50
		})
		for _, p := range []*peer{before, r.dial()} {
			p.send(writeAs("a", 1, "k"))
			require.Equal(t, api.Outcome_APPLIED, p.receiveAnswer().GetAnswer().GetOutcome())
		}
	})
}

func TestAStrangersPingsComeToAnEnd(t *testing.T) {
	t.Parallel()
	eachGuarded(t, func(t *testing.T, start func(func(*call.Call)) *rig, _ *issuer) {
		t.Parallel()
		r := start(apply)
		config := r.tls.Clone()
		config.NextProtos = []string{"h2"}
		conn, err := tls.Dial("tcp", r.address, config)
		require.NoError(t, err)
		defer conn.Close()
		require.NoError(t, conn.SetDeadline(time.Now().Add(time.Minute)))
		_, err = io.WriteString(conn, http2.ClientPreface)
		require.NoError(t, err)
		frames := http2.NewFramer(conn, conn)
		require.NoError(t, frames.WriteSettings())

		const pingSize = 17
		answered := 0
		for frames.WritePing(false, [8]byte{}) == nil {
			if _, err = frames.ReadFrame(); err != nil {
				break
			}
			answered++
			require.Less(t, answered, maxStrangerBytes/pingSize)
		}
		require.NotErrorIs(t, err, os.ErrDeadlineExceeded)
		require.Greater(t, answered, 10)
	})
}
