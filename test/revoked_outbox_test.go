package test

import (
	"context"
	"net/http"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/client"
	"github.com/parcelwise/waybill/client/outbox"
	"github.com/parcelwise/waybill/internal/auth/token"
	"github.com/parcelwise/waybill/internal/control/admin"
	"github.com/parcelwise/waybill/internal/verify/devcluster"
)

// writeStopper loses all writes, and keeps the last.
type writeStopper struct {
	last atomic.Pointer[api.WriteRequest]
}

func (s *writeStopper) Request(_ client.Link, r *api.Request) bool {
	if w := r.GetWrite(); w != nil && !api.IsClaim(w.Key) {
		s.last.Store(w.CloneVT())
		return false
	}
	return true
}

func (*writeStopper) Response(client.Link, *api.Response) bool { return true }

func TestAQueuedWriteOutlastsARevocationAndItsOutcome(t *testing.T) {
	queuedWriteOutlasts(t, func(c secured, _ string) string {
		return c.sign(c.KeysDir(), c.replacementFor(t, "scanner-17"))
	})
}

func TestAQueuedWriteOutlastsARevocationThatIsDatedBack(t *testing.T) {
	queuedWriteOutlasts(t, func(c secured, _ string) string {
		c.revoke(c.Node("n1"), "scanner-17")
		return c.issueNew("scanner-17")
	})
}

func TestAQueuedWriteOutlastsARetiredKey(t *testing.T) {
	queuedWriteOutlasts(t, func(c secured, old string) string {
		c.retireKeyOf(t, old)
		return c.issueNew("scanner-17")
	})
}

func TestAQueuedWriteOutlastsAKeyThatIsRetiredInItsAbsence(t *testing.T) {
	queuedWriteOutlasts(t, func(c secured, _ string) string {
		c.retireKeyOf(t, c.issue("bystander", token.Read))
		return c.issueNew("scanner-17")
	})
}

// No node knows that the device was cut off, so only the shard's stream table can settle its id.
func TestAQueuedWriteOutlastsAKeyThatIsRetiredUnderAStoppedNode(t *testing.T) {
	first := func(c secured) string { return c.issue("scanner-17", token.Write) }
	queuedWriteInFormatOutlasts(t, false, first, func(c secured, _ string) string {
		c.Node("n1").Kill()
		c.replaceKey(t)
		require.NoError(t, c.Node("n1").Restart())
		return c.issueNew("scanner-17")
	})
}

// replaceKey replaces the key that signs tokens.
func (c secured) replaceKey(t *testing.T) {
	fresh := c.foreignKeys()
	require.NoError(t, os.Rename(filepath.Join(fresh, "token.key"), filepath.Join(c.KeysDir(), "token.key")))
	require.NoError(t, os.Rename(filepath.Join(fresh, "token.pub"), filepath.Join(c.KeysDir(), "nodes", "n1", "token.pub")))
}

// retireKeyOf also shows the node an old token until it is refused.
func (c secured) retireKeyOf(t *testing.T, old string) {
	c.replaceKey(t)
	for end := time.Now().Add(patience); c.ask(c.Node("n1"), old, "/v1/time", nil).Status != http.StatusUnauthorized; {
		require.True(t, time.Now().Before(end), "the key is still taken")
		time.Sleep(10 * time.Millisecond)
	}
}

func TestAQueuedWriteOutlastsARevocationOfItsDevicesNewName(t *testing.T) {
	sign := func(c secured, claims token.Claims) string {
		claims.Formerly = []string{"scanner-17"}
		return c.sign(c.KeysDir(), claims)
	}
	first := func(c secured) string { return sign(c, issued("scanner-18", token.Write, 0)) }
	queuedWriteUnderOutlasts(t, first, func(c secured, _ string) string { return sign(c, c.replacementFor(t, "scanner-18")) })
}

// replacementFor revokes all of a name's tokens, and returns the claims of its next.
func (c secured) replacementFor(t *testing.T, name string) token.Claims {
	revoked, err := c.operator(c.Node("n1")).Revoke(t.Context(), admin.RevokeRequest{Name: name, AnyDate: true})
	require.NoError(t, err)
	next := issued(name, token.Write, 0)
	next.Issued, next.Follows = revoked.Until.Add(time.Second), revoked.Until.Add(time.Second)
	return next
}

// queuedWriteOutlasts has end shut out a token whose write has an id and never arrived. That returns the next, which is used once the id is forgotten.
func queuedWriteOutlasts(t *testing.T, end func(c secured, old string) (next string)) {
	queuedWriteUnderOutlasts(t, func(c secured) string { return c.issue("scanner-17", token.Write) }, end)
}

// The old format settles the id from the token's revocation, and the new one from the stream table.
func queuedWriteUnderOutlasts(t *testing.T, first func(secured) string, end func(c secured, old string) (next string)) {
	t.Parallel()
	t.Run("old format", func(t *testing.T) { queuedWriteInFormatOutlasts(t, true, first, end) })
	t.Run("new format", func(t *testing.T) { queuedWriteInFormatOutlasts(t, false, first, end) })
}

func queuedWriteInFormatOutlasts(t *testing.T, unfinalized bool, first func(secured) string, end func(c secured, old string) (next string)) {
	c := startSecuredWith(t, devcluster.Config{Nodes: 1, Shards: 2, Window: 15 * time.Second, KeepOutcomes: 25 * time.Second, Unfinalized: unfinalized})
	stopper := new(writeStopper)
	config := outbox.Config{Path: filepath.Join(t.TempDir(), "outbox.db"), Client: client.Config{
		Name: "scanner-17", Addrs: c.Addresses(), TLS: c.TLS(), Token: first(c), Tap: stopper,
	}}
	box, err := outbox.Open(config)
	require.NoError(t, err)
	_, err = box.Put(outbox.Write{Key: "parcel", Ops: []client.Op{client.Add("cod", 4000)}})
	require.NoError(t, err)
	require.Eventually(t, func() bool { return stopper.last.Load() != nil }, patience, time.Millisecond)
	require.NoError(t, box.Close())
	sent := stopper.last.Load()
	config.Client.Token, config.Client.Tap = end(c, config.Client.Token), nil

	depot, err := client.Dial(t.Context(), client.Config{Name: "depot", Addrs: c.Addresses(), TLS: c.TLS(), Token: c.issue("depot", token.Admin)})
	require.NoError(t, err)
	defer depot.Close()
	require.EventuallyWithT(t, func(check *assert.CollectT) {
		_, err := depot.Outcome(t.Context(), client.ID{Client: sent.Client, Seq: sent.Seq, Key: sent.Key})
		assert.ErrorIs(check, err, client.ErrExpired)
	}, patience, 200*time.Millisecond)
	c.Node("n1").Kill()
	require.NoError(t, c.Node("n1").Restart())

	box, err = outbox.Open(config)
	require.NoError(t, err)
	defer box.Close()
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	result, err := box.Wait(ctx, 1)
	require.NoError(t, err)
	require.NoError(t, result.Err)
	require.EqualValues(t, 4000, result.Results[0].GetTotal())
}
