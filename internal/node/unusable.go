package node

import (
	"context"
	"errors"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/parcelwise/waybill/internal/base/sleep"
	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/transport/handshake"
	"github.com/parcelwise/waybill/internal/transport/server"
)

// A node that can't open its directory can't tell a dead disk from storage that is away for a
// time, so it must keep its data and go on trying. Meanwhile it tells whoever asks why it is down.

var errUnusable = errors.New("can't use its directory, and waits for its disk to be mended or replaced")

// Listen opens a node's client port and its peer port.
type Listen func() (clients, peers net.Listener, err error)

// New claims the node's directory, and waits for a disk that fails it. It listens only during that wait.
func New(ctx context.Context, config Config, listen Listen) (*Node, error) {
	return awaitDisk(ctx, config, listen, claim)
}

func awaitDisk(ctx context.Context, config Config, listen Listen, claim func(Config) (*Node, error)) (*Node, error) {
	n, err := claim(config)
	if !errors.Is(err, errUnusable) {
		return n, err
	}
	var why atomic.Value
	why.Store(err.Error())
	clients, peers, listenErr := listen()
	if listenErr != nil {
		return nil, errors.Join(err, listenErr)
	}
	reason := func() string { return why.Load().(string) }
	forClients := server.RefuseAll(reason)
	forPeers := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		http.Error(w, reason(), http.StatusInsufficientStorage)
	})}
	if c := config.Credentials; c != nil {
		clients = handshake.New(clients, handshake.Config{TLS: server.WithProtocols(c.ForClients()), Size: maxStrangers, HandshakesPerSecond: handshakesPerSecond})
		peers = handshake.New(peers, handshake.Config{TLS: c.ForNodes(), Size: maxStrangers, HandshakesPerSecond: handshakesPerSecond})
	}
	defer serveBriefly(config, clients, forClients)()
	defer serveBriefly(config, peers, forPeers)()

	for tries := 0; errors.Is(err, errUnusable); tries++ {
		why.Store(err.Error())
		if tries%60 == 0 {
			config.Logger.Error("the node failed, and will try again each second", "error", err)
		}
		if err := sleep.For(ctx, time.Second); err != nil {
			return nil, err
		}
		n, err = claim(config)
	}
	return n, err
}

// serveBriefly keeps no connection open. The port is free again once stop has returned.
func serveBriefly(config Config, port net.Listener, s *http.Server) (stop func()) {
	s.ReadTimeout, s.ErrorLog = timeout.Dial, handshake.ErrorLog(config.Logger)
	s.SetKeepAlivesEnabled(false)
	served := make(chan error)
	go func() { served <- s.Serve(port) }()
	return func() {
		_ = s.Close() // Nothing is lost with it.
		<-served
	}
}
