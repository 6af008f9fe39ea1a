package node

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"time"

	"github.com/parcelwise/waybill/internal/base/byname"
	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/model/call"
	"github.com/parcelwise/waybill/internal/model/call/fair"
	"github.com/parcelwise/waybill/internal/transport/peer"
)

// Queries for changes and for lists go from node to node by HTTP, on the peer port.

// senderHeader has the call.Sender that a query is charged to.
const senderHeader = "Waybill-Sender"

var (
	errNotServing = errors.New("this node does not serve")
	// errBusy says nothing against the node, which other senders must go on asking.
	errBusy = errors.New("the query has waited too long for its turn")
)

// beginQuery reports whether the node may answer one. If so, the caller holds n.transfers for reading.
func (n *Node) beginQuery() bool {
	// A node without the time may have been left behind by a recovery.
	return n.running.Load() && n.Now() != 0 && !n.Halted() && n.transfers.TryRLock()
}

func servePeer(w http.ResponseWriter, r *http.Request, answer func(ctx context.Context, query []byte, send func(reply []byte)) error) {
	sender, malformed := strconv.ParseUint(r.Header.Get(senderHeader), 10, 32)
	data, err := io.ReadAll(http.MaxBytesReader(w, r.Body, maxQuerySize))
	if err = errors.Join(malformed, err); err == nil {
		err = answer(fair.Charge(r.Context(), call.Sender(sender), nil), data, func(reply []byte) {
			w.Header().Set("Content-Length", strconv.Itoa(len(reply)))
			// If either fails, the other node asks again.
			_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(timeout.SlowClient))
			_, _ = w.Write(reply)
		})
	}
	if errors.Is(err, errBusy) {
		w.WriteHeader(http.StatusTooManyRequests)
	} else if err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
	}
}

func (n *Node) newQueryClient() *http.Client {
	transport := &http.Transport{
		DialContext: new(byname.Dialer).DialPooled, TLSHandshakeTimeout: timeout.Handshake,
		MaxIdleConnsPerHost: queriesAtOnce, IdleConnTimeout: timeout.Stuck,
	}
	if credentials := n.config.Credentials; credentials != nil {
		return &http.Client{Transport: byname.Follow{RoundTripper: credentials.Transport(transport)}}
	}
	return &http.Client{Transport: byname.Follow{RoundTripper: transport}}
}

var errUnknownQuery = errors.New("knows no such query")

// postQuery returns the reply from an address and path, if that begins within patience.
func (n *Node) postQuery(ctx context.Context, target string, query []byte, patience time.Duration) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, patience+timeout.SlowClient)
	defer cancel()
	scheme := "http://"
	if n.config.Credentials != nil {
		scheme = "https://"
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, scheme+target, bytes.NewReader(query))
	if err != nil {
		return nil, err
	}
	request.Header.Set(senderHeader, fmt.Sprint(fair.SenderOf(ctx)))
	late := time.AfterFunc(patience, cancel)
	response, err := peer.Do(n.consumers.client, request)
	late.Stop()
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusTooManyRequests {
		return nil, errBusy
	}
	if response.StatusCode == http.StatusNotFound {
		return nil, fmt.Errorf("%s %w", target, errUnknownQuery)
	}
	if response.StatusCode != http.StatusOK || uint64(response.ContentLength) > maxQuerySize {
		return nil, fmt.Errorf("%s answered a query with %s", target, response.Status)
	}
	data := make([]byte, response.ContentLength)
	_, err = io.ReadFull(response.Body, data)
	return data, err
}
