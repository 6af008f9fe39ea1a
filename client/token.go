package client

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"
	"unicode"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/client/session"
)

// renewTimeout ends a renewal whose answer was lost. Every other dial waits for it.
const renewTimeout = 20 * time.Second

// connect opens a stream, with a new token if the present one is no good.
// It returns a *RefusedError if the node refuses the client for good.
func (d *dialer) connect(ctx context.Context, dial *session.Dial, accepted func()) (*conn, error) {
	token := d.presentToken()
	c, err := d.connectWith(ctx, dial, token, accepted)
	cause := api.Cause_CAUSE_UNSPECIFIED
	if refusal, ok := errors.AsType[*RefusedError](err); ok {
		cause = refusal.Cause
	} else if errors.Is(err, errGatewayWantsToken) {
		cause = api.Cause_UNAUTHENTICATED
	}
	if cause != api.Cause_UNAUTHENTICATED || d.config.RenewToken == nil {
		return c, err
	}
	if token, err = d.renew(ctx, token); err != nil {
		// Like a network that is down, this may pass, so it ends no call.
		return nil, session.Obstacle{Err: fmt.Errorf("renewing the token: %v", err)}
	}
	return d.connectWith(ctx, dial, token, accepted)
}

// renew replaces a refused token, unless another dial has done so already.
func (d *dialer) renew(ctx context.Context, refused string) (string, error) {
	select {
	case d.renewing <- struct{}{}:
		defer func() { <-d.renewing }()
	case <-ctx.Done():
		return "", ctx.Err()
	}
	if token := d.presentToken(); token != refused {
		return token, nil
	}
	ctx, cancel := context.WithTimeout(ctx, renewTimeout)
	defer cancel()
	token, err := d.askForToken(ctx)
	if err != nil {
		return "", err
	}
	if token = strings.TrimSpace(token); strings.ContainsFunc(token, unicode.IsControl) {
		return "", errors.New("it has a line break or another control character in it")
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.token = token
	return token, nil
}

func (d *dialer) presentToken() string {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.token
}

// askForToken ends with ctx also if RenewToken does not, as when it reads a file that hangs.
func (d *dialer) askForToken(ctx context.Context) (string, error) {
	var token string
	done := make(chan error, 1)
	go func() {
		var err error
		token, err = d.config.RenewToken(ctx)
		done <- err
	}()
	select {
	case err := <-done:
		return token, err
	case <-ctx.Done():
		return "", ctx.Err()
	}
}
