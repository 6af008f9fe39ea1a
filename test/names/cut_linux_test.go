package names

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/verify/devcluster"
	"github.com/parcelwise/waybill/internal/verify/drill/rig"
)

func TestChangesGoRoundACutLink(t *testing.T) {
	consumer := cutUnderConsumer(t, "ip", "route", "add", "blackhole", rig.RegionAddr(owning).String())
	require.EventuallyWithT(t, consumer.makesSure, patience, 50*time.Millisecond)
}

func TestANodeThatCannotDialSendsConsumersAway(t *testing.T) {
	// It loses every connection that it opens, and the pooled ones at the start of their next query.
	consumer := cutUnderConsumer(t, "nft", `add table ip cut; add chain ip cut out { type filter hook output priority 0; };
		add rule ip cut out oif != lo tcp flags & (syn | ack) == syn drop; add rule ip cut out oif != lo meta l4proto tcp @th,256,32 0x504f5354 drop`)
	require.EventuallyWithT(t, func(c *assert.CollectT) {
		status, body := consumer.ask(c)
		require.Equal(c, http.StatusServiceUnavailable, status)
		require.Contains(c, string(body), "can't connect")
	}, patience, 50*time.Millisecond)
	// One that has no other node still gets what this one has.
	require.EventuallyWithT(t, func(c *assert.CollectT) { require.NotEmpty(c, consumer.page(c).Stuck) }, patience, 50*time.Millisecond)
}

// These are regions, of one node each.
const asked, owning = 1, 2

// cutUnderConsumer runs a command in the network of a consumer's node, which owns no shard.
func cutUnderConsumer(t *testing.T, command ...string) *consumer {
	routes := rig.StockRoutes()
	routes.RoundTrips = make([]time.Duration, rig.RegionCount)
	regions, err := rig.NewRegions(routes)
	requireRig(t, err)
	t.Cleanup(regions.Close)
	cluster, err := devcluster.Start(t.Context(), devcluster.Config{
		Dir: t.TempDir(), Binary: binary, Shards: 2, Flags: []string{"--owner-zones", fmt.Sprint("r", owning)},
		Customize: func(index int, spec *devcluster.Spec) {
			spec.Zone = fmt.Sprint("r", index)
			spec.MoveTo(regions.Enter(index), rig.RegionAddr(index))
		},
	})
	require.NoError(t, err)
	t.Cleanup(func() { cluster.Close() })

	c := &consumer{url: cluster.Nodes()[asked].URL() + api.ChangesPath}
	require.EventuallyWithT(t, c.makesSure, patience, 50*time.Millisecond)
	cut := append(regions.Enter(asked), command...)
	said, err := exec.Command(cut[0], cut[1:]...).CombinedOutput()
	require.NoError(t, err, "%s", said)
	c.request.Until = 0
	return c
}

type consumer struct {
	url     string
	request api.ChangesRequest
}

func (r *consumer) ask(c *assert.CollectT) (status int, body []byte) {
	web := &http.Client{Timeout: patience}
	response, err := web.Post(r.url, api.ProtobufType, bytes.NewReader(api.AppendMessage(nil, &r.request)))
	require.NoError(c, err)
	defer response.Body.Close()
	body, err = io.ReadAll(response.Body)
	require.NoError(c, err)
	return response.StatusCode, body
}

func (r *consumer) page(c *assert.CollectT) *api.ChangePage {
	status, body := r.ask(c)
	require.Equal(c, http.StatusOK, status)
	page := new(api.ChangePage)
	require.NoError(c, page.UnmarshalVT(body))
	return page
}

// makesSure needs every owner to log the time.
func (r *consumer) makesSure(c *assert.CollectT) {
	page := r.page(c)
	if r.request.Cursor = page.Cursor; r.request.Until == 0 {
		r.request.Until = page.Now + 1
	}
	require.GreaterOrEqual(c, page.Through, r.request.Until)
	require.Empty(c, page.Stuck)
}
