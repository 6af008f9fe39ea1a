package catalog

import (
	"context"
	"errors"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
)

// visitor returns a catalog that has a node's map and takes no part. Its calls of one method go through around.
func visitor(n *testNode, method string, around func(request any, call func() error) error) *Catalog {
	cfg := n.cfg
	cfg.Dir = n.t.TempDir()
	c, err := New(cfg)
	require.NoError(n.t, err)
	c.state.Store(n.State())
	c.net.intercept = append(c.net.intercept, func(ctx context.Context, name string, request, reply any, cc *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
		call := func() error { return invoke(ctx, name, request, reply, cc, options...) }
		if strings.HasSuffix(name, "/"+method) {
			return around(request, call)
		}
		return call()
	})
	return c
}

func TestEditThatGotNoAnswerIsMadeOnce(t *testing.T) {
	t.Parallel()
	n := found(t, 1)[0]
	for name, meanwhile := range map[string]func(commit func() error){
		"it committed":                   func(commit func() error) { require.NoError(t, commit()) },
		"it committed, and then another": func(commit func() error) { require.NoError(t, commit()); n.touch() },
		"it was lost":                    func(func() error) {},
		"it was lost, and another came":  func(func() error) { n.touch() },
	} {
		n.touch()
		before, answered := n.State().LastCut, false
		c := visitor(n, "Txn", func(_ any, call func() error) error {
			if answered {
				return call()
			}
			answered = true
			meanwhile(call)
			return context.DeadlineExceeded
		})
		s, err := c.Edit(t.Context(), func(s *State) error {
			if s.LastCut++; s.LastCut != before+1 {
				return errors.New("that was done already")
			}
			return nil
		})
		require.NoError(t, err, name)
		require.Greater(t, n.touch(), s.Revision, name)
		require.Equal(t, before+1, n.State().LastCut, name)
	}
}

func TestMemberDisarmsOnlyAlarmsThatNoOtherWill(t *testing.T) {
	t.Parallel()
	nodes := found(t, 3)
	mine, live, dead, removed := nodes[0].voterID(), nodes[1].voterID(), nodes[2].voterID(), uint64(7)
	nodes[2].stop()
	nodes[0].touch()

	var disarmed sync.Map
	c := visitor(nodes[0], "Alarm", func(request any, call func() error) error {
		if r := request.(*etcdserverpb.AlarmRequest); r.Action == etcdserverpb.AlarmRequest_DEACTIVATE {
			disarmed.Store(r.MemberID, true)
		}
		return call()
	})
	var alarms []*etcdserverpb.AlarmMember
	for _, id := range []uint64{mine, live, dead, removed} {
		alarms = append(alarms, &etcdserverpb.AlarmMember{MemberID: id, Alarm: etcdserverpb.AlarmType_NOSPACE})
	}
	own, err := c.connectTo(t.Context(), nodes[0].cfg.Listen, c.State())
	require.NoError(t, err)
	defer own.Close()
	c.seat.makeRoom(t.Context(), own, alarms)
	for id, want := range map[uint64]bool{mine: true, live: false, dead: true, removed: true} {
		_, is := disarmed.Load(id)
		require.Equal(t, want, is, "member %x", id)
	}

	// A real alarm stops edits only until the next chores.
	_, err = etcdserverpb.NewMaintenanceClient(own.ActiveConnection()).Alarm(t.Context(), &etcdserverpb.AlarmRequest{
		Action: etcdserverpb.AlarmRequest_ACTIVATE, MemberID: live, Alarm: etcdserverpb.AlarmType_NOSPACE,
	})
	require.NoError(t, err)
	eventually(t, func(c *assert.CollectT) {
		left, err := own.AlarmList(t.Context())
		require.NoError(c, err)
		require.Empty(c, left.Alarms)
	})
	nodes[0].touch()
}
