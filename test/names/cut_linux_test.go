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
	routes := rig.StockRoutes()
	routes.RoundTrips = make([]time.Duration, rig.RegionCount)
	regions, err := rig.NewRegions(routes)
	requireRig(t, err)
	t.Cleanup(regions.Close)
	const asked, owning = 1, 2
	cluster, err := devcluster.Start(t.Context(), devcluster.Config{
		Dir: t.TempDir(), Binary: binary, Shards: 2, Flags: []string{"--owner-zones", fmt.Sprint("r", owning)},
		Customize: func(index int, spec *devcluster.Spec) {
			spec.Zone = fmt.Sprint("r", index)
			spec.MoveTo(regions.Enter(index), rig.RegionAddr(index))
		},
	})
	require.NoError(t, err)
	t.Cleanup(func() { cluster.Close() })

	// makesSure needs every owner to log the time.
	request, web := new(api.ChangesRequest), &http.Client{Timeout: patience}
	makesSure := func(c *assert.CollectT) {
		response, err := web.Post(cluster.Nodes()[asked].URL()+api.ChangesPath, api.ProtobufType, bytes.NewReader(api.AppendMessage(nil, request)))
		require.NoError(c, err)
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		require.NoError(c, err)
		require.Equal(c, http.StatusOK, response.StatusCode)
		var page api.ChangePage
		require.NoError(c, page.UnmarshalVT(body))
		if request.Cursor = page.Cursor; request.Until == 0 {
			request.Until = page.Now + 1
		}
		require.GreaterOrEqual(c, page.Through, request.Until)
		require.Empty(c, page.Stuck)
	}
	require.EventuallyWithT(t, makesSure, patience, 50*time.Millisecond)

	cut := append(regions.Enter(asked), "ip", "route", "add", "blackhole", rig.RegionAddr(owning).String())
	require.NoError(t, exec.Command(cut[0], cut[1:]...).Run())
	request.Until = 0
	require.EventuallyWithT(t, makesSure, patience, 50*time.Millisecond)
}
