package member

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"math/big"
	"time"

	"github.com/parcelwise/waybill/internal/base/durable"
)

// writeRevoked makes the file by which etcd refuses certificates. It reads only the serial
// numbers, and checks no date and no signature. So any key does, and no node needs the authority's.
func writeRevoked(path string, serials []string) error {
	list := &x509.RevocationList{Number: big.NewInt(1)}
	for _, serial := range serials {
		if number, ok := new(big.Int).SetString(serial, 16); ok {
			list.RevokedCertificateEntries = append(list.RevokedCertificateEntries, x509.RevocationListEntry{SerialNumber: number, RevocationTime: time.Unix(1, 0)})
		}
	}
	issuer := &x509.Certificate{KeyUsage: x509.KeyUsageCRLSign, SubjectKeyId: []byte{1}}
	encoded, err := x509.CreateRevocationList(rand.Reader, list, issuer, ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)))
	if err != nil {
		return err
	}
	return durable.WriteFile(path, encoded, 0o600)
}
