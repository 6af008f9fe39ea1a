package devcluster

import (
	"crypto/tls"
	"net"
	"path/filepath"
	"time"

	"github.com/parcelwise/waybill/internal/auth/pki"
	"github.com/parcelwise/waybill/internal/auth/token"
)

func (c *Config) keysDir() string { return filepath.Join(c.Dir, "keys") }

// certify makes a node's directory of credentials, and the cluster's keys if it has none.
func (c *Cluster) certify(spec Spec) error {
	if !c.config.Secure {
		return nil
	}
	authority, err := pki.OpenAuthority(c.KeysDir())
	if err != nil {
		return err
	}
	host, _, err := net.SplitHostPort(spec.Address())
	if err != nil {
		return err
	}
	if _, err := authority.IssueNode(spec.Name, []string{host}, pki.NodeLifetime); err != nil {
		return err
	}
	trusting, err := pki.Trusting(filepath.Join(c.KeysDir(), pki.CAFile))
	c.tls.Store(trusting)
	return err
}

// KeysDir returns where a secure cluster has what `waybill certs` would make.
func (c *Cluster) KeysDir() string { return c.config.keysDir() }

// TLS returns a client's settings, or nil if the cluster is not secure.
func (c *Cluster) TLS() *tls.Config { return c.tls.Load().Clone() }

// Token issues a token of a secure cluster, for so many clients to share. It lasts a week.
func (c *Cluster) Token(name string, role token.Role, clients int) (string, error) {
	key, err := pki.ReadTokenKey(c.KeysDir())
	if err != nil {
		return "", err
	}
	now := time.Now()
	return token.Issue(key, token.Claims{Name: name, Role: role, Issued: now, Expires: now.AddDate(0, 0, 7), Clients: clients})
}
