// Package pki makes a cluster's keys and certificates, and turns a node's share
// of them into TLS settings that follow the files as they change.
//
// The operator's directory, which no node needs:
//
//	ca.pem, ca.key          the authority that signs nodes' certificates
//	token.pub, token.key    the key that signs tokens
//	nodes/NAME/             all that one node gets: ca.pem, token.pub and node.pem
//
// ca.pem and token.pub may hold several entries, while one replaces another.
package pki

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"strings"
	"time"
)

const (
	// NodeMark is a DNS name in the certificate of every node and of nobody
	// else. It is a DNS name because that is what etcd can check. The node's own
	// name is the certificate's common name.
	NodeMark = "node.waybill.internal"

	// NodeLifetime is the default life of a node's certificate.
	NodeLifetime = 365 * 24 * time.Hour
	caLifetime   = 10 * NodeLifetime
	// backdate allows for a machine whose clock is behind the operator's. A
	// scanner that is a day slow must still accept a certificate that was just renewed.
	backdate = 48 * time.Hour
)

// Authority holds the two secret keys of a cluster.
type Authority struct {
	dir string
	ca  tls.Certificate
}

// OpenAuthority reads the authority in dir, or makes one if there is none.
func OpenAuthority(dir string) (*Authority, error) {
	// ca.pem is written last, so a directory without it has never been used.
	if _, err := os.Stat(filepath.Join(dir, CAFile)); errors.Is(err, fs.ErrNotExist) {
		if err := createAuthority(dir); err != nil {
			return nil, err
		}
	}
	ca, err := tls.LoadX509KeyPair(filepath.Join(dir, CAFile), filepath.Join(dir, caKeyFile))
	if err != nil {
		return nil, fmt.Errorf("reading the authority in %s: %w", dir, err)
	}
	return &Authority{dir: dir, ca: ca}, nil
}

func createAuthority(dir string) error {
	if _, err := os.Stat(filepath.Join(dir, caKeyFile)); err == nil {
		return fmt.Errorf("%s has %s but no %s: copy that back from a node, or start in a new directory", dir, caKeyFile, CAFile)
	}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	tokenPublic, tokenKey, err := ed25519.GenerateKey(nil)
	if err != nil {
		return err
	}
	certificate, key, err := sign(&x509.Certificate{
		Subject:               pkix.Name{CommonName: "Waybill authority " + rand.Text()[:8]},
		KeyUsage:              x509.KeyUsageCertSign,
		IsCA:                  true,
		BasicConstraintsValid: true,
		MaxPathLenZero:        true,
	}, caLifetime, nil)
	if err != nil {
		return err
	}
	return writeFiles(dir,
		file{tokenKeyFile, secret, encodePrivate(tokenKey)},
		file{TokenPublicFile, public, encodePublic(tokenPublic)},
		file{caKeyFile, secret, encodePrivate(key)},
		file{CAFile, public, certificate},
	)
}

// IssueNode writes a node's directory with a fresh key and certificate, and
// returns its path. Hosts are the names and addresses that clients dial.
func (a *Authority) IssueNode(name string, hosts []string, lifetime time.Duration) (string, error) {
	if name != filepath.Base(name) || !filepath.IsLocal(name) || name == "." {
		return "", fmt.Errorf("%q can't be a node's name", name)
	}
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: name},
		DNSNames:    []string{NodeMark},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
	for _, host := range hosts {
		if ip := net.ParseIP(host); ip != nil {
			template.IPAddresses = append(template.IPAddresses, ip)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	certificate, key, err := sign(template, lifetime, &a.ca)
	if err != nil {
		return "", err
	}
	trusted, err := os.ReadFile(filepath.Join(a.dir, CAFile))
	if err != nil {
		return "", err
	}
	tokenKeys, err := os.ReadFile(filepath.Join(a.dir, TokenPublicFile))
	if err != nil {
		return "", err
	}
	dir := filepath.Join(a.dir, "nodes", name)
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return "", err
	}
	return dir, writeFiles(dir,
		file{CAFile, public, trusted},
		file{TokenPublicFile, public, tokenKeys},
		file{NodeFile, secret, append(certificate, encodePrivate(key)...)},
	)
}

// sign makes a key and its certificate, which signs itself if there is no parent.
// P-256 signs as fast as anything, and unlike Ed25519 every browser takes it.
func sign(template *x509.Certificate, lifetime time.Duration, parent *tls.Certificate) ([]byte, crypto.Signer, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, nil, err
	}
	if parent == nil {
		parent = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	template.NotBefore, template.NotAfter = time.Now().Add(-backdate), time.Now().Add(lifetime)
	der, err := x509.CreateCertificate(rand.Reader, template, parent.Leaf, key.Public(), parent.PrivateKey)
	return encode("CERTIFICATE", der, nil), key, err
}

// IsNoHost reports whether host is plainly neither an IP address nor a DNS name.
func IsNoHost(host string) bool {
	return net.ParseIP(host) == nil && (host == "" || strings.ContainsAny(host, ":/= "))
}
