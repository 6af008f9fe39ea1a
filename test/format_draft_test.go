package test

import (
	"testing"

	basics "github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/verify/devcluster"
)

func TestTheSwitchFoundsAClusterInTheDraftFormat(t *testing.T) {
	draft := basics.DraftSwitch + "=" + basics.Format10.Name()
	start(t, devcluster.Config{Shards: 2, Env: []string{draft}}).awaitFormat(basics.Format10)
}
