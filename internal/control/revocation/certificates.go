package revocation

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/parcelwise/waybill/internal/auth/pki"
	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/sleep"
	"github.com/parcelwise/waybill/internal/control/catalog/sealed"
	"github.com/parcelwise/waybill/internal/transport/peer"
)

const (
	certificatesPath = "/certificates"
	// serialHeader has that of the certificate which a node has now. A connection may be from before a renewal.
	serialHeader = "Waybill-Certificate"
	// standingHeader tells a caller why its certificate is refused.
	standingHeader = "Waybill-Standing"
	// leavingTime is how long a removed node may take to stop.
	leavingTime = 3 * time.Second
)

// Certificates keeps what a node knows of nodes' certificates on its disk, and in step with the other nodes, as Spreader does for tokens.
// Good ones are listed too, so that a node's removal can revoke all that it has ever shown, though it is dead.
type Certificates struct {
	Credentials *pki.Credentials
	// Path is the file's.
	Path string
	// Lineage is "" while the node has no map. A copy of the cluster has another, and must not revoke the original's certificates.
	Lineage func() string
	// Others and Client are as in Spreader.
	Others func() []cluster.Node
	Client *http.Client
	Logger *slog.Logger

	mu sync.Mutex
	// saved is the digest of what the file has.
	saved string
}

// Load reads the file. What a missing or damaged one held comes back from other nodes.
func (c *Certificates) Load() {
	var known pki.Certificates
	if err := sealed.ReadJSON(c.Path, &known); err != nil && !errors.Is(err, fs.ErrNotExist) {
		c.Logger.Warn("can't read the list of certificates; fetching it from other nodes", "error", err)
	}
	c.Credentials.Learn(known)
	c.saved = digestOf(known)
}

func digestOf(known pki.Certificates) string {
	var sum uint64
	for serial, certificate := range known {
		sum += xxhash.Sum64String(serial) * uint64(1+2*certificate.Standing)
	}
	return fmt.Sprintf(`"%x"`, sum)
}

func (c *Certificates) save() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	known := c.Credentials.Known()
	if digest := digestOf(known); digest != c.saved {
		if err := sealed.WriteJSON(c.Path, known); err != nil {
			return fmt.Errorf("saving the list of certificates: %w", err)
		}
		c.saved = digest
	}
	return nil
}

// Guard serves a peer port. A revoked certificate gets as far as this, so that its node can be told why it gets no further.
func (c *Certificates) Guard(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		standing := c.Credentials.Meet(*r.TLS)
		if standing == pki.Good {
			next.ServeHTTP(w, r)
			return
		}
		w.Header().Set("Connection", "close")
		w.Header().Set(peer.ProtocolHeader, peer.Protocol)
		w.Header().Set(standingHeader, strconv.Itoa(int(standing)))
		http.Error(w, "the certificate of "+pki.NodeName(*r.TLS)+" has been revoked: `waybill certs` makes a new one", http.StatusUnauthorized)
	})
}

// Register adds the handler to the peer port.
func (c *Certificates) Register(mux *http.ServeMux) {
	mux.HandleFunc(certificatesPath, func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set(serialHeader, c.Credentials.Serial())
		switch known := c.Credentials.Known(); {
		case r.URL.Query().Get("lineage") != c.Lineage():
			http.Error(w, "this node is of another lineage", http.StatusConflict)
		case r.Method == http.MethodPost:
			if err := c.take(r.Body); err != nil {
				http.Error(w, err.Error(), http.StatusInternalServerError)
			}
		case r.Header.Get("If-None-Match") == digestOf(known):
			w.WriteHeader(http.StatusNotModified)
		default:
			_, _ = w.Write(sealed.Encode(known)) // The caller will ask again.
		}
	})
}

func (c *Certificates) take(body io.Reader) error {
	var news pki.Certificates
	if err := readSealed(body, &news); err != nil {
		return err
	}
	c.Credentials.Learn(news)
	return c.save()
}

func (c *Certificates) call(ctx context.Context, node cluster.Node, news []byte) (http.Header, error) {
	return exchange(ctx, c.Client, node, certificatesPath+"?lineage="+c.Lineage(), digestOf(c.Credentials.Known()), news, c.take)
}

// Run keeps the list in step. It returns true once another node says that this one was removed, which no map can tell it any more.
func (c *Certificates) Run(ctx context.Context) (removed bool) {
	var trouble string
	for count := catchUpNodes; ctx.Err() == nil; {
		if c.Lineage() == "" {
			_ = sleep.For(ctx, pullEvery/20)
			continue
		}
		changed := c.Credentials.TrustChanged()
		if c.Credentials.Known()[c.Credentials.Serial()].Standing == pki.Removed {
			return true
		}
		_, told := c.pull(ctx, sample(c.Others(), count))
		err := c.save()
		switch told {
		case pki.Removed:
			return true
		case pki.Revoked:
			err = errors.New("this node's own has been revoked, so it is cut off until it gets a new one from `waybill certs`")
		}
		if err != nil && err.Error() != trouble {
			c.Logger.Warn("trouble with certificates", "error", err)
		}
		trouble, count = fmt.Sprint(err), 1
		select {
		case <-changed:
		case <-time.After(pullEvery):
		case <-ctx.Done():
		}
	}
	return false
}

// pull merges the lists of some nodes. It returns the serial number of each that answers, by its name, and the worst that one said of this node's.
func (c *Certificates) pull(ctx context.Context, nodes []cluster.Node) (inUse map[string]string, told pki.Standing) {
	var mu sync.Mutex
	inUse = map[string]string{}
	callEach(nodes, func(node cluster.Node) error {
		header, err := c.call(ctx, node, nil)
		standing, _ := strconv.Atoi(header.Get(standingHeader)) // Without one, it is good.
		mu.Lock()
		defer mu.Unlock()
		if serial := header.Get(serialHeader); serial != "" {
			inUse[node.Name] = serial
		}
		told = max(told, pki.Standing(standing))
		return err
	})
	return inUse, told
}

// Gather learns what all other nodes know. It returns the serial numbers that are in use on this one and on those that answer, and the names of the rest.
func (c *Certificates) Gather(ctx context.Context) (inUse map[string]bool, silent []string) {
	others := c.Others()
	serials, _ := c.pull(ctx, others)
	inUse = map[string]bool{c.Credentials.Serial(): true}
	for _, node := range others {
		if serial, answered := serials[node.Name]; answered {
			inUse[serial] = true
		} else {
			silent = append(silent, node.Name)
		}
	}
	return inUse, silent
}

// Revoke gives certificates their new standing on every node, and returns those that did not confirm that it is on their disk.
// It fails if no other has, as this node may be lost, or be the one that is shut out.
func (c *Certificates) Revoke(ctx context.Context, news pki.Certificates) (missed []string, _ error) {
	c.Credentials.Learn(news)
	others, body := c.Others(), sealed.Encode(news)
	_, own := news[c.Credentials.Serial()]
	missed = callEach(others, func(node cluster.Node) error {
		header, err := c.call(ctx, node, body)
		if own && header.Get(standingHeader) != "" {
			return nil // Another node has told it first.
		}
		return err
	})
	if err := c.save(); err != nil || len(missed) == 0 || len(missed) < len(others) {
		return missed, err
	}
	return missed, errors.New("only this node has revoked the certificate: the others take it until they reach this one")
}

// RevokeNode revokes every certificate that is known of a node that has been removed.
func (c *Certificates) RevokeNode(ctx context.Context, node cluster.Node) (missed []string, _ error) {
	news := c.Credentials.Known().Of(node.Name)
	for serial, certificate := range news {
		certificate.Standing = pki.Removed
		news[serial] = certificate
	}
	if len(news) == 0 {
		return nil, nil
	}
	if _, own := news[c.Credentials.Serial()]; node.PeerAddr != "" && !own {
		c.seeOff(ctx, node, sealed.Encode(news))
	}
	return c.Revoke(ctx, news)
}

// seeOff tells a node of its removal until it has stopped, as it forwards its last clients' calls meanwhile.
func (c *Certificates) seeOff(ctx context.Context, node cluster.Node, news []byte) {
	ctx, cancel := context.WithTimeout(ctx, leavingTime)
	defer cancel()
	for {
		if _, err := c.call(ctx, node, news); err != nil || sleep.For(ctx, pullEvery/20) != nil {
			return
		}
	}
}
