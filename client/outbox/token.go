package outbox

import (
	"context"
	"encoding/base64"
	"encoding/json"
	"strings"
	"sync/atomic"

	"github.com/parcelwise/waybill/client"
)

// watchToken returns where the present token of a client with this config can be read.
func watchToken(config *client.Config, changed func()) *atomic.Pointer[string] {
	present := new(atomic.Pointer[string])
	present.Store(new(config.Token))
	if renew := config.RenewToken; renew != nil {
		config.RenewToken = func(ctx context.Context) (string, error) {
			token, err := renew(ctx)
			if err == nil && token != *present.Load() {
				present.Store(&token)
				changed()
			}
			return token, err
		}
	}
	return present
}

// claims is what a token says of itself, if anything.
type claims struct {
	Sub      string
	Formerly []string
	Iat, Exp int64
}

func claimsOf(token string) (c claims) {
	if parts := strings.Split(token, "."); len(parts) == 3 {
		text, _ := base64.RawURLEncoding.DecodeString(parts[1])
		_ = json.Unmarshal(text, &c) // Only the nodes judge a token.
	}
	return c
}
