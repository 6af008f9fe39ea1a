package outbox

import (
	"context"
	"encoding/base64"
	"encoding/json"
	"strings"
	"sync/atomic"
	"time"

	"github.com/parcelwise/waybill/client"
)

// A token's last moments are so long, or a quarter of its life, and a second more for the nodes' clocks.
// An id that is made in a token's last moments may find it ended, and then ages until the next one comes.
const lastMoments = 5 * time.Second

// watchToken returns where the present token of a client with this config can be read.
func watchToken(config *client.Config) *atomic.Pointer[string] {
	present := new(atomic.Pointer[string])
	present.Store(&config.Token)
	if renew := config.RenewToken; renew != nil {
		config.RenewToken = func(ctx context.Context) (string, error) {
			token, err := renew(ctx)
			if err == nil {
				present.Store(&token)
			}
			return token, err
		}
	}
	return present
}

// claims is what a token says of itself, if anything.
type claims struct {
	Sub      string
	Iat, Exp int64
}

func claimsOf(token string) (c claims) {
	if parts := strings.Split(token, "."); len(parts) == 3 {
		text, _ := base64.RawURLEncoding.DecodeString(parts[1])
		_ = json.Unmarshal(text, &c) // Only the nodes judge a token.
	}
	return c
}

// lastMomentsLeft is 0 if the cluster's time is not in them.
func (c claims) lastMomentsLeft(now uint64) time.Duration {
	end := time.Unix(c.Exp, 0)
	if left := end.Sub(time.UnixMicro(int64(now))); -time.Second < left && left < min(lastMoments, end.Sub(time.Unix(c.Iat, 0))/4) {
		return left + time.Second
	}
	return 0
}
