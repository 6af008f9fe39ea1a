package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/engine/core"
	"github.com/parcelwise/waybill/internal/model/call"
)

type causes []api.Cause

func (cs *causes) Reply(response *api.Response) { *cs = append(*cs, response.GetAnswer().GetCause()) }

func TestCallsThatLayThroughAPauseReachNoRound(t *testing.T) {
	var b inbox
	var in core.Input
	var refused causes
	b.init(0)
	addRead := func() {
		b.addCalls([]*call.Call{call.New(&api.Request{Request: &api.Request_Record{Record: &api.KeyRequest{Key: "k"}}}, &refused)})
	}
	addRead()
	b.mu.callsSince = b.mu.callsSince.Add(-timeout.Call)
	b.swap(&in)
	require.Empty(t, in.Calls)
	require.Equal(t, causes{api.Cause_TIMED_OUT}, refused)

	addRead()
	b.swap(&in)
	require.Len(t, in.Calls, 1)
}
