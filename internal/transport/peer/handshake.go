package peer

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"strings"

	"github.com/parcelwise/waybill/internal/base/cluster"
)

// The dialer sends a GET that says who it is and whom it wants, and then
// nothing more until it has the answer: 101, or an error in plain words.
const (
	packetsPath = "/peer/packets"
	strandPath  = "/peer/strand"
	streamPath  = "/peer/stream"
	maxAnswer   = 4 << 10
	// recoveriesHeader, in both directions, has the sender's Config.Recoveries.
	recoveriesHeader = "Waybill-Recoveries"
)

// errRejected means that something answered, but would not be the peer.
var errRejected = errors.New("the handshake was rejected")

// greet is the dialer's half. It returns the reader for what follows.
func (l *Links) greet(conn net.Conn, address, path string, to cluster.NodeID, link uint64) (io.Reader, error) {
	query := url.Values{
		"cluster": {l.config.Cluster},
		"from":    {strconv.Itoa(int(l.config.Self))},
		"at":      {l.config.At},
		"link":    {strconv.FormatUint(link, 10)},
		"to":      {strconv.Itoa(int(to))},
	}
	_, err := fmt.Fprintf(conn, "GET %s?%s HTTP/1.1\r\nHost: %s\r\nConnection: Upgrade\r\nUpgrade: %s\r\n%s: %d\r\n\r\n",
		path, query.Encode(), address, Protocol, recoveriesHeader, l.recoveries())
	if err != nil {
		return nil, err
	}
	in := bufio.NewReaderSize(io.LimitReader(conn, maxAnswer), 256)
	if _, err := in.Peek(1); err != nil {
		return nil, err // ReadResponse would blur the cause
	}
	answer, err := http.ReadResponse(in, nil)
	if err != nil {
		return nil, err
	}
	l.compareRecoveries(answer.Header, address)
	if answer.StatusCode != http.StatusSwitchingProtocols {
		reason, _ := io.ReadAll(answer.Body)
		return nil, fmt.Errorf("%w: %s: %s", errRejected, answer.Status, bytes.TrimSpace(reason))
	}
	if spoken := answer.Header.Get("Upgrade"); spoken != Protocol {
		return nil, fmt.Errorf("%w: it speaks %q, not %q", errRejected, spoken, Protocol)
	}
	early, _ := in.Peek(in.Buffered())
	return io.MultiReader(bytes.NewReader(early), conn), nil
}

func (l *Links) recoveries() uint64 {
	if l.config.Recoveries == nil {
		return 0
	}
	return l.config.Recoveries()
}

func (l *Links) compareRecoveries(theirs http.Header, address string) {
	if shown := recoveriesIn(theirs); l.config.Differs != nil && shown != 0 && shown != l.recoveries() {
		l.config.Differs(address)
	}
}

func recoveriesIn(header http.Header) uint64 {
	last, _ := strconv.ParseUint(header.Get(recoveriesHeader), 10, 64)
	return last
}

func linkIn(r *http.Request) uint64 {
	id, _ := strconv.ParseUint(r.URL.Query().Get("link"), 10, 64)
	return id
}

// trustIn comes before a request is judged, so that no later HangUp misses its connection.
func (l *Links) trustIn(r *http.Request) context.Context {
	from, _ := strconv.ParseUint(r.URL.Query().Get("from"), 10, 16) // identify refuses a bad one.
	return l.trust(cluster.NodeID(from))
}

// identify returns the node that made a request, or why it is not welcome.
func (l *Links) identify(r *http.Request) (cluster.NodeID, error) {
	query := r.URL.Query()
	from, err := strconv.ParseUint(query.Get("from"), 10, 16)
	listed, known := l.config.Address(cluster.NodeID(from))
	switch spoken := r.Header.Get("Upgrade"); {
	case l.config.TLS != nil && r.TLS == nil:
		return 0, errors.New("this node requires TLS")
	case !strings.EqualFold(spoken, Protocol):
		return 0, fmt.Errorf("this node speaks %q, not %.40q", Protocol, spoken)
	case query.Get("cluster") != l.config.Cluster:
		return 0, fmt.Errorf("this node belongs to cluster %q, not %.80q", l.config.Cluster, query.Get("cluster"))
	case recoveriesIn(r.Header) != l.recoveries():
		return 0, errors.New("this node's map has other recoveries")
	case query.Get("to") != strconv.Itoa(int(l.config.Self)):
		return 0, errors.New("this is not the node that was dialed")
	case err != nil || from == 0:
		return 0, fmt.Errorf("%.10q is not a node id", query.Get("from"))
	case known && query.Get("at") != "" && query.Get("at") != listed:
		return 0, fmt.Errorf("the node that calls runs at %s, not at %.80q", listed, query.Get("at"))
	case l.config.TLS != nil:
		return cluster.NodeID(from), l.config.Vouch(cluster.NodeID(from), *r.TLS)
	}
	return cluster.NodeID(from), nil
}

// admit checks a request and takes its connection from the HTTP server, or
// else answers with an error.
func (l *Links) admit(w http.ResponseWriter, r *http.Request) (from cluster.NodeID, conn net.Conn, ok bool) {
	// A machine that a recovery gave up and its survivor may each know the other at another address, and so refuse it.
	if query := r.URL.Query(); query.Get("cluster") == l.config.Cluster && (l.config.TLS == nil || r.TLS != nil) {
		w.Header().Set(recoveriesHeader, strconv.FormatUint(l.recoveries(), 10))
		l.compareRecoveries(r.Header, query.Get("at"))
	}
	from, err := l.identify(r)
	if err != nil {
		l.warn("rejected a peer's handshake", "remote", r.RemoteAddr, "error", err)
		http.Error(w, err.Error(), http.StatusBadRequest)
		return 0, nil, false
	}
	if l.ctx.Err() != nil {
		http.Error(w, "this node is shutting down", http.StatusServiceUnavailable)
		return 0, nil, false
	}
	conn, _, err = http.NewResponseController(w).Hijack()
	if err != nil {
		http.Error(w, "can't upgrade this connection: "+err.Error(), http.StatusInternalServerError)
		return 0, nil, false
	}
	return from, conn, true
}

// welcome completes the handshake of an admitted connection.
func (l *Links) welcome(conn io.Writer) error {
	_, err := fmt.Fprintf(conn, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: %s\r\n%s: %d\r\n\r\n",
		Protocol, recoveriesHeader, l.recoveries())
	return err
}
