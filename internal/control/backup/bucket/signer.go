package bucket

import (
	"errors"
	"fmt"

	"github.com/minio/minio-go/v7/pkg/credentials"
)

var errNoCredentials = errors.New("no credentials: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or AWS_PROFILE, or give the machine a role")

// signer takes its credentials from the first source that has any. The library's
// own chain hides why the others had none, and goes on anonymously if all fail.
type signer struct {
	sources []credentials.Provider
	found   credentials.Provider
}

func (s *signer) RetrieveWithCredContext(with *credentials.CredContext) (credentials.Value, error) {
	s.found = nil
	failure := errNoCredentials
	for _, source := range s.sources {
		switch keys, err := source.RetrieveWithCredContext(with); {
		case err != nil:
			failure = fmt.Errorf("%w; %v", failure, err)
		case keys.AccessKeyID != "":
			s.found = source
			return keys, nil
		}
	}
	return credentials.Value{}, failure
}

func (s *signer) Retrieve() (credentials.Value, error) { return s.RetrieveWithCredContext(nil) }

func (s *signer) IsExpired() bool { return s.found == nil || s.found.IsExpired() }
