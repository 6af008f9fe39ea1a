package admin

import "sync/atomic"

// A Renewal replaces a client's token once the nodes refuse it, so that a command can run for longer than one token lasts.
type Renewal struct {
	// Read returns the token that should be used now.
	Read   func() (string, error)
	latest atomic.Pointer[string]
}

func (c *Client) token() string {
	if c.Renewal != nil && c.Renewal.latest.Load() != nil {
		return *c.Renewal.latest.Load()
	}
	return c.Token
}

// renew reports whether there is another token than the one that was refused.
func (c *Client) renew(refused string) bool {
	if c.Renewal == nil {
		return false
	}
	// If there is none, the node's refusal says more than the reason for that.
	renewed, err := c.Renewal.Read()
	if err != nil || renewed == "" || renewed == refused {
		return false
	}
	c.Renewal.latest.Store(&renewed)
	return true
}
