package test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/client"
	"github.com/parcelwise/waybill/internal/verify/devcluster"
)

func TestAStartAtThePresentOutlastsAFailedFirstPage(t *testing.T) {
	c, d := start(t, devcluster.Config{Nodes: 1, Shards: 2}), startPostgres(t)
	begin(t, nil, "changes", "--prefix", "other/", "--to", d.url, c.addr()).succeeds()
	d.sql(`ALTER TABLE "Parcel changes_cursors" ADD CONSTRAINT broken CHECK (prefix <> 'parcel/' OR cursor = '')`)
	begin(t, nil, "changes", "--follow", "--from", "now", "--prefix", "parcel/", "--to", d.url, c.addr()).says("starting again")

	library := c.library("scanner")
	_, err := library.Write(t.Context(), "parcel/during", client.Add("cents", 4000))
	require.NoError(t, err)
	d.sql(`ALTER TABLE "Parcel changes_cursors" DROP CONSTRAINT broken`)
	require.Eventually(t, func() bool {
		_, err := library.Write(t.Context(), "parcel/after", client.Add("cents", 1))
		return err == nil && strings.Contains(d.lines(), "parcel/after")
	}, patience, 100*time.Millisecond)
	require.Equal(t, 1, strings.Count(d.lines(), "parcel/during"))
}
