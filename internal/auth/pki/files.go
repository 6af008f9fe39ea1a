package pki

import (
	"crypto"
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/parcelwise/waybill/internal/base/durable"
)

// The files that a node has. NodeFile holds both the certificate and its key,
// so that no reader finds a new one beside an old one.
const (
	CAFile          = "ca.pem"
	NodeFile        = "node.pem"
	TokenPublicFile = "token.pub"

	caKeyFile    = "ca.key"
	tokenKeyFile = "token.key"
)

const secret, public = 0o600, 0o644

type file struct {
	name    string
	mode    fs.FileMode
	content []byte
}

// writeFiles replaces each file in one step, in the order given.
func writeFiles(dir string, files ...file) error {
	for _, f := range files {
		if err := durable.WriteFile(filepath.Join(dir, f.name), f.content, f.mode); err != nil {
			return err
		}
	}
	return nil
}

// encode panics on an error, which only a kind of key that this package never makes can cause.
func encode(kind string, der []byte, err error) []byte {
	if err != nil {
		panic(err)
	}
	return pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der})
}

func encodePrivate(key crypto.Signer) []byte {
	der, err := x509.MarshalPKCS8PrivateKey(key)
	return encode("PRIVATE KEY", der, err)
}

func encodePublic(key crypto.PublicKey) []byte {
	der, err := x509.MarshalPKIXPublicKey(key)
	return encode("PUBLIC KEY", der, err)
}

// decodeAll parses every entry of a PEM file. A file that ends in the middle of
// one is still being copied, and is refused whole.
func decodeAll[T any](name, text string, parse func([]byte) (any, error)) ([]T, error) {
	var entries []T
	for block, rest := pem.Decode([]byte(text)); block != nil; block, rest = pem.Decode(rest) {
		parsed, err := parse(block.Bytes)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", name, err)
		}
		entry, ok := parsed.(T)
		if !ok {
			return nil, fmt.Errorf("%s holds a %T, and should hold a %T", name, parsed, entry)
		}
		entries = append(entries, entry)
	}
	if len(entries) == 0 || len(entries) != strings.Count(text, "-----BEGIN") {
		return nil, fmt.Errorf("%s is empty, incomplete or not PEM", name)
	}
	return entries, nil
}

func decodePool(name, text string) (*x509.CertPool, error) {
	certificates, err := decodeAll[*x509.Certificate](name, text, func(der []byte) (any, error) {
		return x509.ParseCertificate(der)
	})
	pool := x509.NewCertPool()
	for _, certificate := range certificates {
		pool.AddCert(certificate)
	}
	return pool, err
}

// ReadTokenKey returns the key that signs tokens, from the operator's directory.
func ReadTokenKey(dir string) (ed25519.PrivateKey, error) {
	path := filepath.Join(dir, tokenKeyFile)
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	keys, err := decodeAll[ed25519.PrivateKey](path, string(text), x509.ParsePKCS8PrivateKey)
	if err != nil {
		return nil, err
	}
	return keys[0], nil
}

// Trusting returns the settings of a client that trusts the authorities in a file.
func Trusting(path string) (*tls.Config, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	pool, err := decodePool(path, string(text))
	if err != nil {
		return nil, err
	}
	return &tls.Config{RootCAs: pool, MinVersion: tls.VersionTLS13}, nil
}
