package archive

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"filippo.io/age"

	"github.com/parcelwise/waybill/internal/base/durable"
)

// ErrKey is wrapped by the errors that mean that a sound backup does not go with the key that was given, or with none.
var ErrKey = errors.New("the key does not fit")

// sealedMark begins all that age has encrypted, and nothing that zstd has compressed.
const sealedMark = "age-encryption.org/"

// Key encrypts for the first identity in an operator's file, and decrypts with any. A nil Key leaves objects in the clear.
type Key struct {
	identities []age.Identity
	recipient  interface {
		age.Recipient
		fmt.Stringer
	}
}

// CreateKeyFile writes a new key to a file that must not exist.
func CreateKeyFile(path string) error {
	identity, err := age.GenerateX25519Identity()
	if err != nil {
		return err
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintln(file, identity)
	return errors.Join(err, file.Sync(), file.Close(), durable.Sync(filepath.Dir(path)))
}

// ReadKey reads a file of identities, as CreateKeyFile or age-keygen makes it.
func ReadKey(file io.Reader) (*Key, error) {
	identities, err := age.ParseIdentities(file)
	if err != nil {
		return nil, err
	}
	switch first := identities[0].(type) {
	case *age.X25519Identity:
		return &Key{identities, first.Recipient()}, nil
	case *age.HybridIdentity:
		return &Key{identities, first.Recipient()}, nil
	}
	return nil, errors.New("its first key is of a kind that can't encrypt")
}

// Fingerprint is the same for keys that encrypt alike. It does not give the public key away, with which anyone could forge an object.
func (k *Key) Fingerprint() string {
	if k == nil {
		return ""
	}
	return hash([]byte(k.recipient.String()))
}

func (k *Key) seal(data []byte) ([]byte, error) {
	if k == nil {
		return data, nil
	}
	sealed := bytes.NewBuffer(make([]byte, 0, len(data)+len(data)>>10+2<<10))
	w, err := age.Encrypt(sealed, k.recipient)
	if err != nil {
		return nil, err
	}
	_, err = w.Write(data)
	err = errors.Join(err, w.Close())
	return sealed.Bytes(), err
}

// open is given what has passed its checksum. With a key it takes nothing in the clear, which anyone could have put there.
func (k *Key) open(name string, stored []byte) ([]byte, error) {
	switch sealed := bytes.HasPrefix(stored, []byte(sealedMark)); {
	case k == nil && sealed:
		return nil, fmt.Errorf("%w: %s is encrypted, so give its key with --key-file", ErrKey, name)
	case k == nil:
		return stored, nil
	case !sealed:
		return nil, fmt.Errorf("%w: %s is not encrypted. Read it without --key-file, and keep encrypted backups in another place", ErrKey, name)
	}
	r, err := age.Decrypt(bytes.NewReader(stored), k.identities...)
	if errors.As(err, new(*age.NoIdentityMatchError)) {
		return nil, fmt.Errorf("%w: %s was encrypted with a key that is not in --key-file", ErrKey, name)
	}
	data := bytes.NewBuffer(make([]byte, 0, len(stored)+bytes.MinRead))
	if err == nil {
		_, err = data.ReadFrom(r)
	}
	if err != nil {
		return nil, broken("%s can't be decrypted: %v", name, err)
	}
	return data.Bytes(), nil
}
