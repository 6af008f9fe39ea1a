package pki

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	reloadEvery = time.Second
	// maxChain bounds the signatures that a stranger can make a node check.
	maxChain = 3
)

// Credentials are one node's files, as they last made sense.
type Credentials struct {
	dir, name string
	current   atomic.Pointer[loaded]
	trust     atomic.Pointer[trust]
	trusting  sync.Mutex // held to change trust
}

type texts struct{ ca, node, tokenKeys string }

// loaded is never changed once shared.
type loaded struct {
	texts       texts
	roots       *x509.CertPool
	certificate tls.Certificate
	tokenKeys   []ed25519.PublicKey
}

// Load reads the directory of the node with the given name.
func Load(dir, name string) (*Credentials, error) {
	c := &Credentials{dir: dir, name: name}
	c.trust.Store(&trust{known: Certificates{}, changed: make(chan struct{})})
	if _, err := c.reload(); err != nil {
		return nil, fmt.Errorf("the credentials in %s: %w", dir, err)
	}
	return c, nil
}

// Follow takes up changes to the files until ctx ends. Files that would cut the
// node off are reported and not used.
func (c *Credentials) Follow(ctx context.Context, logger *slog.Logger) {
	ticker := time.NewTicker(reloadEvery)
	defer ticker.Stop()
	for complaint := ""; ; {
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
		switch changed, err := c.reload(); {
		case err == nil:
			complaint = ""
			if changed {
				logger.Info("loaded new credentials", "certificate_expires", c.Expires())
			}
		case complaint == "":
			complaint = err.Error()
			logger.Warn("keeping the old credentials, as the new files are no good", "dir", c.dir, "error", err)
		}
	}
}

func (c *Credentials) reload() (changed bool, err error) {
	read := func(name string) string {
		text, readErr := os.ReadFile(c.Path(name))
		err = errors.Join(err, readErr)
		return string(text)
	}
	found := texts{ca: read(CAFile), node: read(NodeFile), tokenKeys: read(TokenPublicFile)}
	old := c.current.Load()
	if err != nil || old != nil && old.texts == found {
		return false, err
	}
	fresh, err := found.parse(c.name)
	if err == nil {
		err = c.checkStanding(fresh.certificate.Leaf)
	}
	if err != nil {
		return false, err
	}
	c.current.Store(fresh)
	c.changeTrust(listOf(fresh.certificate.Leaf), old != nil && old.texts.ca != found.ca)
	return true, nil
}

func (t texts) parse(name string) (l *loaded, err error) {
	l = &loaded{texts: t}
	if l.roots, err = decodePool(CAFile, t.ca); err != nil {
		return nil, err
	}
	if l.tokenKeys, err = decodeAll[ed25519.PublicKey](TokenPublicFile, t.tokenKeys, x509.ParsePKIXPublicKey); err != nil {
		return nil, err
	}
	if l.certificate, err = tls.X509KeyPair([]byte(t.node), []byte(t.node)); err != nil {
		return nil, fmt.Errorf("%s: %w", NodeFile, err)
	}
	chain, err := x509.ParseCertificates(slices.Concat(l.certificate.Certificate...))
	if err == nil {
		err = l.verifyNode(chain)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", NodeFile, err)
	}
	if named := chain[0].Subject.CommonName; named != name {
		return nil, fmt.Errorf("%s belongs to node %q, and this is node %q", NodeFile, named, name)
	}
	return l, nil
}

// verifyNode checks that a chain is that of one of this cluster's nodes.
func (l *loaded) verifyNode(chain []*x509.Certificate) error {
	if len(chain) == 0 || len(chain) > maxChain {
		return fmt.Errorf("a node shows 1 to %d certificates, not %d", maxChain, len(chain))
	}
	if !slices.Contains(chain[0].DNSNames, NodeMark) {
		return fmt.Errorf("the certificate is not a node's: it lacks the name %s", NodeMark)
	}
	intermediates := x509.NewCertPool()
	for _, certificate := range chain[1:] {
		intermediates.AddCert(certificate)
	}
	_, err := chain[0].Verify(x509.VerifyOptions{
		Roots: l.roots, Intermediates: intermediates, KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	})
	return err
}

// Path returns where one of the node's files is.
func (c *Credentials) Path(name string) string { return filepath.Join(c.dir, name) }

// Expires returns the end of the node's certificate.
func (c *Credentials) Expires() time.Time { return c.current.Load().certificate.Leaf.NotAfter }

// TokenKeys returns the keys whose tokens the node takes.
func (c *Credentials) TokenKeys() []ed25519.PublicKey { return c.current.Load().tokenKeys }

// ForClients returns the settings of the client port.
func (c *Credentials) ForClients() *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13,
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
			return &c.current.Load().certificate, nil
		},
	}
}

// ForNodes returns the settings of a connection between nodes.
func (c *Credentials) ForNodes() *tls.Config {
	config := c.ForPeerPort()
	isNode := config.VerifyConnection
	config.VerifyConnection = func(state tls.ConnectionState) error {
		if err := isNode(state); err != nil {
			return err
		}
		return c.checkStanding(state.PeerCertificates[0])
	}
	return config
}

// ForPeerPort is ForNodes, but lets a revoked certificate in. Each request must then pass Meet.
// Nodes know each other by mark and name, so that one may change its address.
func (c *Credentials) ForPeerPort() *tls.Config {
	config := c.ForClients()
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
		return &c.current.Load().certificate, nil
	}
	config.ServerName, config.SessionTicketsDisabled = NodeMark, true
	// The checks of crypto/tls can't follow a changing ca.pem, so verifyNode stands in for them.
	config.InsecureSkipVerify, config.ClientAuth = true, tls.RequireAnyClientCert
	config.VerifyConnection = func(state tls.ConnectionState) error {
		return c.current.Load().verifyNode(state.PeerCertificates)
	}
	return config
}

// NodeName returns the name of the node at the other end of a connection made with ForNodes.
func NodeName(state tls.ConnectionState) string { return state.PeerCertificates[0].Subject.CommonName }
