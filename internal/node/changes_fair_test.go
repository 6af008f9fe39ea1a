package node

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/model/call"
	"github.com/parcelwise/waybill/internal/model/call/fair"
	"github.com/parcelwise/waybill/internal/transport/peer"
)

func TestUnreadPagesOfChangesLeaveRoomForAnotherName(t *testing.T) {
	const pages, page = 64, 1 << 20
	for _, sender := range []call.Sender{0, 1} {
		c := consumers{memory: fair.Memory{Limit: pages * page}}
		lent, recalled := 0, 0
		for c.lend(fair.Charge(t.Context(), sender, func() { recalled++ })).grow(page) {
			lent++
		}
		require.Equal(t, pages, lent, "one name, or none, may have it all")
		require.Zero(t, recalled)
		if sender != 0 {
			other := c.lend(fair.Charge(t.Context(), 2, nil))
			require.Greater(t, other.room(), 4*page)
			require.True(t, other.grow(4*page))
			require.Equal(t, 4, recalled)
		}
	}
}

func TestAQueryIsChargedToItsNameAtAnotherNode(t *testing.T) {
	other := httptest.NewServer(peer.Guard(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		servePeer(w, r, func(ctx context.Context, query []byte, send func([]byte)) error {
			if len(query) > 0 {
				return errBusy
			}
			send(fmt.Append(nil, fair.SenderOf(ctx)))
			return nil
		})
	})))
	defer other.Close()
	n := new(Node)
	n.consumers.init(n)
	defer n.consumers.client.CloseIdleConnections()
	ctx, address := fair.Charge(t.Context(), 17, nil), other.Listener.Addr().String()
	reply, err := n.postQuery(ctx, address, nil, time.Minute)
	require.NoError(t, err)
	require.Equal(t, "17", string(reply))
	_, err = n.postQuery(ctx, address, []byte("one too many"), time.Minute)
	require.ErrorIs(t, err, errBusy)
}
