package client

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"unicode"

	"github.com/parcelwise/waybill/api"
)

// bearer holds the client's current token.
type bearer struct {
	// mu is held through a renewal, so that dials which are refused together renew once.
	mu    sync.Mutex
	token string
}

func (b *bearer) get() string {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.token
}

// connect opens a stream to n, with a new token if the one it has is no good.
// It returns a *RefusedError if n refuses the client for good.
func (c *Client) connect(n *node) (*link, error) {
	token := c.bearer.get()
	l, err := c.connectWith(n, token)
	if refusal, ok := errors.AsType[*RefusedError](err); !ok || !c.renewsAfter(refusal.Cause) {
		return l, err
	}
	if token, err = c.renew(token); err != nil {
		// Like a network that is down, this may pass, so it ends no call.
		return nil, fmt.Errorf("renewing the token: %v", err)
	}
	return c.connectWith(n, token)
}

func (c *Client) renewsAfter(cause api.Cause) bool {
	return cause == api.Cause_UNAUTHENTICATED && c.config.RenewToken != nil
}

// renew replaces a refused token, unless another dial has done so already.
func (c *Client) renew(refused string) (string, error) {
	b := &c.bearer
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.token != refused {
		return b.token, nil
	}
	token, err := c.config.RenewToken(c.life)
	if err != nil {
		return "", err
	}
	if strings.ContainsFunc(token, unicode.IsControl) {
		return "", errors.New("it has a line break or another control character in it")
	}
	b.token = token
	return token, nil
}

// mayHideAWrite reports whether a refusal of w's credentials leaves open what
// became of its id. Only a first attempt that the token never allowed does not.
func (w *call) mayHideAWrite(cause api.Cause) bool {
	if cause == api.Cause_FORBIDDEN && w.kind == kindWrite && w.attempts == 1 {
		return false
	}
	return w.write.Seq != 0 && (cause == api.Cause_UNAUTHENTICATED || cause == api.Cause_FORBIDDEN)
}
