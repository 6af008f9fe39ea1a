package node

import (
	"context"
	"errors"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/parcelwise/waybill/internal/base/sleep"
	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/transport/handshake"
	"github.com/parcelwise/waybill/internal/transport/peer"
	"github.com/parcelwise/waybill/internal/transport/server"
)

// A node that can't open its directory can't tell a dead disk from storage that is away for a
// time, so it must keep its data and go on trying. Meanwhile it tells whoever asks why it is down.

var errUnusable = errors.New("can't use its directory")

// Listen opens a node's client port and its peer port.
type Listen func() (clients, peers net.Listener, err error)

// New claims the node's directory. It waits for a disk that fails it, and for an upgrade of all nodes. It listens only during those waits.
func New(ctx context.Context, config Config, listen Listen) (*Node, error) {
	n, err := awaitDisk(ctx, config, listen, claim)
	if err != nil {
		return nil, err
	}
	return n, n.awaitUpgrade(ctx, listen)
}

func awaitDisk(ctx context.Context, config Config, listen Listen, claim func(Config) (*Node, error)) (*Node, error) {
	n, err := claim(config)
	if !errors.Is(err, errUnusable) {
		return n, err
	}
	var why atomic.Value
	why.Store(err.Error())
	reason := func() string { return why.Load().(string) }
	stop, listenErr := standBy(config, listen, server.RefuseAll(reason), http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		http.Error(w, reason(), http.StatusInsufficientStorage)
	}))
	if listenErr != nil {
		return nil, errors.Join(err, listenErr)
	}
	defer stop()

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

// standBy serves both ports of a node that can't start yet.
func standBy(config Config, listen Listen, forClients *http.Server, forPeers http.Handler) (stop func(), err error) {
	clients, peers, err := listen()
	if err != nil {
		return nil, err
	}
	standing, stopStanding := context.WithCancel(context.Background())
	var following sync.WaitGroup
	if c := config.Credentials; c != nil {
		following.Go(func() { c.Follow(standing, config.Logger) })
		clients = handshake.New(clients, handshake.Config{TLS: server.WithProtocols(c.ForClients()), Size: maxStrangers, HandshakesPerSecond: handshakesPerSecond})
		peers = handshake.New(peers, handshake.Config{TLS: c.ForNodes(), Size: maxStrangers, HandshakesPerSecond: handshakesPerSecond})
	}
	stopClients := serveBriefly(config, clients, forClients)
	stopPeers := serveBriefly(config, peers, &http.Server{Handler: peer.Guard(forPeers)})
	return func() {
		stopPeers()
		stopClients()
		stopStanding()
		following.Wait()
	}, nil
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
