package pki

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"time"
)

// Standing is what the cluster thinks of a certificate. It only ever rises, and no clock has a part in it.
type Standing uint8

const (
	Good Standing = iota
	Revoked
	// Removed is revoked together with its node.
	Removed
)

// Certificate is what is known of one that a node has, or had.
type Certificate struct {
	Node     string    `json:"node"`
	Expires  time.Time `json:"expires"`
	Standing Standing  `json:"standing"`
}

// Certificates are listed by serial number, in hex.
type Certificates map[string]Certificate

// ErrRevoked means that a node has shown a revoked certificate.
var ErrRevoked = errors.New("the certificate has been revoked")

// SerialOf returns the name that a certificate is listed by.
func SerialOf(leaf *x509.Certificate) string { return leaf.SerialNumber.Text(16) }

func listOf(leaf *x509.Certificate) Certificates {
	return Certificates{SerialOf(leaf): {Node: leaf.Subject.CommonName, Expires: leaf.NotAfter}}
}

// ReadCertificate returns the list of the first certificate in a file, such as a node.pem.
func ReadCertificate(path string) (Certificates, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		if leaf, err := x509.ParseCertificate(block.Bytes); err == nil && slices.Contains(leaf.DNSNames, NodeMark) {
			return listOf(leaf), nil
		}
	}
	return nil, fmt.Errorf("%s holds no node's certificate", path)
}

// Revoked returns the serial numbers of those that are not good.
func (cs Certificates) Revoked() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(cs)), func(serial string) bool { return cs[serial].Standing == Good })
}

// Of returns a copy that has only one node's.
func (cs Certificates) Of(node string) Certificates {
	own := maps.Clone(cs)
	maps.DeleteFunc(own, func(_ string, c Certificate) bool { return c.Node != node })
	return own
}

// With returns a new list, which has those of both.
func (cs Certificates) With(others Certificates) Certificates {
	both := Certificates{}
	maps.Copy(both, cs)
	maps.Copy(both, others)
	return both
}

// Known returns the certificates that this node has seen or heard of. The caller must not change them.
func (c *Credentials) Known() Certificates { return c.trust.Load().known }

// Serial returns that of the node's own certificate.
func (c *Credentials) Serial() string { return SerialOf(c.current.Load().certificate.Leaf) }

// Learn merges news into what is known, in any order and any number of times.
func (c *Credentials) Learn(news Certificates) { c.changeTrust(news, false) }

// Meet notes the certificate at the other end of a connection, and returns its standing.
func (c *Credentials) Meet(state tls.ConnectionState) Standing {
	leaf := state.PeerCertificates[0]
	c.Learn(listOf(leaf))
	return c.Known()[SerialOf(leaf)].Standing
}

func (c *Credentials) checkStanding(leaf *x509.Certificate) error {
	if c.Known()[SerialOf(leaf)].Standing != Good {
		return fmt.Errorf("%w: %s of %s", ErrRevoked, SerialOf(leaf), leaf.Subject.CommonName)
	}
	return nil
}

// trust is never changed once shared.
type trust struct {
	known Certificates
	// changed is closed when a connection that was made by now may no longer be good.
	changed chan struct{}
}

// TrustChanged returns a channel that is closed at the next revocation, or change of the trusted authorities.
func (c *Credentials) TrustChanged() <-chan struct{} { return c.trust.Load().changed }

func (c *Credentials) changeTrust(news Certificates, withdrawn bool) {
	c.trusting.Lock()
	defer c.trusting.Unlock()
	old, added := c.trust.Load(), Certificates{}
	for serial, certificate := range news {
		if was, known := old.known[serial]; !known || certificate.Standing > was.Standing {
			added[serial] = certificate
			withdrawn = withdrawn || was.Standing == Good && certificate.Standing != Good
		}
	}
	next := *old
	if len(added) > 0 {
		next.known = maps.Clone(old.known)
		maps.Copy(next.known, added)
	}
	if withdrawn {
		next.changed = make(chan struct{})
		defer close(old.changed)
	}
	c.trust.Store(&next)
}
