package pki

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func issue(t testing.TB, keys, name string, lifetime time.Duration) string {
	authority, err := OpenAuthority(keys)
	require.NoError(t, err)
	dir, err := authority.IssueNode(name, []string{"127.0.0.1"}, lifetime)
	require.NoError(t, err)
	return dir
}

func newNode(t testing.TB, keys, name string) *Credentials {
	c, err := Load(issue(t, keys, name, time.Hour), name)
	require.NoError(t, err)
	return c
}

// meet shakes hands, and returns what each end made of it.
func meet(t *testing.T, dialler, listener *Credentials) (diallerErr, listenerErr error) {
	port, err := tls.Listen("tcp", "127.0.0.1:0", listener.ForNodes())
	require.NoError(t, err)
	defer port.Close()
	accepted := make(chan error)
	go func() {
		conn, err := port.Accept()
		if err == nil {
			defer conn.Close()
			err = conn.(*tls.Conn).Handshake()
		}
		accepted <- err
	}()
	socket, err := net.Dial("tcp", port.Addr().String())
	require.NoError(t, err)
	defer socket.Close()
	return tls.Client(socket, dialler.ForNodes()).Handshake(), <-accepted
}

func (c *Credentials) put(t *testing.T, name, text string) error {
	require.NoError(t, os.WriteFile(c.Path(name), []byte(text), secret))
	_, err := c.reload()
	return err
}

func TestEachEndChecksTheOther(t *testing.T) {
	keys := t.TempDir()
	a, b, foreign := newNode(t, keys, "a"), newNode(t, keys, "b"), newNode(t, t.TempDir(), "b")
	require.NoError(t, errors.Join(meet(t, a, b)))

	// The foreigner is willing, so each refusal is a's.
	both := foreign.current.Load().texts.ca + a.current.Load().texts.ca
	require.NoError(t, foreign.put(t, CAFile, both))
	err, _ := meet(t, a, foreign)
	require.ErrorContains(t, err, "unknown authority")
	_, err = meet(t, foreign, a)
	require.ErrorContains(t, err, "unknown authority")

	changed := a.TrustChanged()
	require.NoError(t, a.put(t, CAFile, both))
	<-changed
	require.NoError(t, errors.Join(meet(t, a, foreign)))
}

func TestBadFilesAreNotTakenUp(t *testing.T) {
	keys := t.TempDir()
	a, b := newNode(t, keys, "a"), newNode(t, keys, "b")
	good, foreign := a.current.Load(), newNode(t, t.TempDir(), "a").current.Load().texts
	for _, bad := range []struct{ name, text, good, why string }{
		{NodeFile, good.texts.node[:len(good.texts.node)-50], good.texts.node, NodeFile},
		{NodeFile, b.current.Load().texts.node, good.texts.node, `belongs to node "b"`},
		{NodeFile, foreign.node, good.texts.node, "unknown authority"},
		{CAFile, foreign.ca, good.texts.ca, "unknown authority"},
		{CAFile, good.texts.ca + foreign.ca[:100], good.texts.ca, "incomplete"},
		{TokenPublicFile, "", good.texts.tokenKeys, "empty"},
	} {
		require.ErrorContains(t, a.put(t, bad.name, bad.text), bad.why)
		require.NoError(t, errors.Join(meet(t, a, b)))
		require.NoError(t, a.put(t, bad.name, bad.good))
		require.Same(t, good, a.current.Load())
	}

	issue(t, keys, "a", -time.Minute)
	_, err := a.reload()
	require.ErrorContains(t, err, "expired")
	issue(t, keys, "a", 48*time.Hour)
	_, err = a.reload()
	require.NoError(t, err)
	require.Greater(t, time.Until(a.Expires()), 24*time.Hour)
}

func TestANodeGetsNoSecretButItsOwn(t *testing.T) {
	keys := t.TempDir()
	dir := issue(t, keys, "a", time.Hour)
	paths, err := filepath.Glob(filepath.Join(dir, "*"))
	require.NoError(t, err)
	require.Equal(t, []string{filepath.Join(dir, CAFile), filepath.Join(dir, NodeFile), filepath.Join(dir, TokenPublicFile)}, paths)
	for _, path := range []string{paths[1], filepath.Join(keys, caKeyFile), filepath.Join(keys, tokenKeyFile)} {
		info, err := os.Stat(path)
		require.NoError(t, err)
		require.EqualValues(t, secret, info.Mode())
	}

	require.NoError(t, os.Remove(filepath.Join(keys, CAFile)))
	_, err = OpenAuthority(keys)
	require.Error(t, err, "the keys must not be overwritten")
}

func TestSlowClockAcceptsANewCertificate(t *testing.T) {
	texts := newNode(t, t.TempDir(), "a").current.Load().texts
	roots := x509.NewCertPool()
	require.True(t, roots.AppendCertsFromPEM([]byte(texts.ca)))
	block, _ := pem.Decode([]byte(texts.node))
	certificate, err := x509.ParseCertificate(block.Bytes)
	require.NoError(t, err)
	_, err = certificate.Verify(x509.VerifyOptions{Roots: roots, CurrentTime: time.Now().Add(-25 * time.Hour)})
	require.NoError(t, err)
}
