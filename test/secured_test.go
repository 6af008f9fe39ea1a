package test

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/auth/pki"
	"github.com/parcelwise/waybill/internal/auth/token"
	"github.com/parcelwise/waybill/internal/control/admin"
	"github.com/parcelwise/waybill/internal/verify/devcluster"
)

// secured is a cluster with TLS and tokens.
type secured struct {
	cluster
	web *http.Client
}

func startSecured(t *testing.T) secured { return startSecuredWith(t, devcluster.Config{}) }

func startSecuredWith(t *testing.T, config devcluster.Config) secured {
	config.Secure = true
	c := start(t, config)
	web := &http.Client{Timeout: patience, Transport: &http.Transport{TLSClientConfig: c.TLS()}}
	t.Cleanup(web.CloseIdleConnections)
	return secured{cluster: c, web: web}
}

func (c secured) in(t *testing.T) secured {
	c.t = t
	return c
}

func (c secured) sign(keysDir string, claims token.Claims) string {
	key, err := pki.ReadTokenKey(keysDir)
	require.NoError(c.t, err)
	text, err := token.Issue(key, claims)
	require.NoError(c.t, err)
	return text
}

// issued returns the claims of a token from some time ago that lasts a day.
func issued(name string, role token.Role, ago time.Duration) token.Claims {
	at := time.Now().Add(-ago)
	return token.Claims{Name: name, Role: role, Issued: at, Expires: at.Add(24 * time.Hour)}
}

// issue returns a token that is an hour old, so that revoke can spare a new one.
func (c secured) issue(name string, role token.Role) string {
	return c.sign(c.KeysDir(), issued(name, role, time.Hour))
}

func (c secured) issueNew(name string) string {
	return c.sign(c.KeysDir(), issued(name, token.Write, 0))
}

func (c secured) operator(node *devcluster.Node) *admin.Client {
	return &admin.Client{Addr: node.URL(), HTTP: c.web, Token: c.issue("operator", token.Admin)}
}

func (c secured) revoke(via *devcluster.Node, name string) (missed []string) {
	answer, err := c.operator(via).Revoke(c.t.Context(), admin.RevokeRequest{Name: name, Until: time.Now().Add(-time.Minute)})
	require.NoError(c.t, err)
	return answer.Missed
}

// ask sends a request with a token until the answer is final.
func (c secured) ask(node *devcluster.Node, bearer, path string, body any) (answer reply) {
	c.t.Helper()
	method, encoded := http.MethodGet, []byte(nil)
	if body != nil {
		method = http.MethodPost
		encoded, _ = json.Marshal(body)
	}
	require.Eventually(c.t, func() bool {
		request, _ := http.NewRequest(method, node.URL()+path, bytes.NewReader(encoded))
		if bearer != "" {
			request.Header.Set("Authorization", "Bearer "+bearer)
		}
		response, err := c.web.Do(request)
		if err != nil {
			return false
		}
		defer response.Body.Close()
		answer = reply{Status: response.StatusCode}
		_ = json.NewDecoder(response.Body).Decode(&answer) // Some paths give no JSON.
		return answer.Status != http.StatusServiceUnavailable
	}, patience, 10*time.Millisecond, path)
	return answer
}

func (c secured) requireRefused(status int, reason string, answer reply) {
	c.t.Helper()
	require.Equal(c.t, status, answer.Status, answer.Reason)
	require.Equal(c.t, "INVALID", answer.Outcome)
	require.Contains(c.t, answer.Reason, reason)
}

func collection(client, key string) write {
	return write{Client: client, Seq: uint64(time.Now().UnixMicro()), Key: key, Ops: []op{add(4000)}}
}

func (c secured) keyPair(certificate, key string) tls.Certificate {
	pair, err := tls.LoadX509KeyPair(certificate, key)
	require.NoError(c.t, err)
	return pair
}

func (c secured) nodeCertificate(keysDir, name string) tls.Certificate {
	path := filepath.Join(keysDir, "nodes", name, pki.NodeFile)
	return c.keyPair(path, path)
}

// foreignKeys returns the keys of another cluster, which also has a node n2.
func (c secured) foreignKeys() string {
	dir := c.t.TempDir()
	authority, err := pki.OpenAuthority(dir)
	require.NoError(c.t, err)
	_, err = authority.IssueNode("n2", []string{"127.0.0.1"}, time.Hour)
	require.NoError(c.t, err)
	return dir
}

// unmarkedCertificate is signed by the cluster's own authority, and is like n2's but for the mark.
func (c secured) unmarkedCertificate() tls.Certificate {
	ca := c.keyPair(filepath.Join(c.KeysDir(), pki.CAFile), filepath.Join(c.KeysDir(), "ca.key"))
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	require.NoError(c.t, err)
	der, err := x509.CreateCertificate(rand.Reader, &x509.Certificate{
		Subject:     pkix.Name{CommonName: "n2"},
		IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)},
		NotBefore:   time.Now().Add(-time.Hour),
		NotAfter:    time.Now().Add(time.Hour),
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth, x509.ExtKeyUsageServerAuth},
	}, ca.Leaf, key.Public(), ca.PrivateKey)
	require.NoError(c.t, err)
	return tls.Certificate{Certificate: [][]byte{der}, PrivateKey: key}
}

// knock sends a GET to one of a node's ports, counted from its client port, and shows a certificate, if it has one.
func (c secured) knock(node *devcluster.Node, offset int, certificate tls.Certificate, path string, header http.Header) (status int, body string, err error) {
	config := c.TLS()
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &certificate, nil }
	web := &http.Client{Transport: &http.Transport{TLSClientConfig: config, DisableKeepAlives: true}}
	request, err := http.NewRequestWithContext(c.t.Context(), http.MethodGet, "https://"+portOf(node, offset)+path, nil)
	require.NoError(c.t, err)
	request.Header = header
	response, err := web.Do(request)
	if err != nil {
		return 0, "", err
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusSwitchingProtocols {
		return response.StatusCode, "", nil
	}
	text, err := io.ReadAll(response.Body)
	return response.StatusCode, string(text), err
}

func portOf(node *devcluster.Node, offset int) string {
	host, port, _ := net.SplitHostPort(node.Address())
	number, _ := strconv.Atoi(port)
	return fmt.Sprintf("%s:%d", host, number+offset)
}
