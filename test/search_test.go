package test

import (
	"context"
	"io"
	"net"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/parcelwise/waybill/internal/control/sink"
)

// These tests are of the search that a share without a cursor makes for changes of its own.

// muting passes on nothing from the first write that has its marker.
type muting struct {
	io.Writer
	marker string
}

func (m *muting) Write(data []byte) (int, error) {
	if strings.Contains(string(data), m.marker) {
		m.Writer = io.Discard
	}
	return m.Writer.Write(data)
}

func TestASearchOfATableGivesUpOnASilentConnection(t *testing.T) {
	t.Parallel()
	d := startPostgres(t)
	d.mustOpen(t, "", 1, 1)
	address, err := url.Parse(d.url)
	require.NoError(t, err)
	far, err := net.Dial("tcp", address.Host)
	require.NoError(t, err)
	defer far.Close()
	proxy, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer proxy.Close()
	go func() {
		if near, err := proxy.Accept(); err == nil {
			defer near.Close()
			go io.Copy(&muting{far, "starts_with"}, near)
			_, _ = io.Copy(near, far)
		}
	}()
	address.Host = proxy.Addr().String()
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	_, err = sink.Open(ctx, address.String(), sink.NewShare("", 1, 1), 10*time.Second)
	require.ErrorIs(t, err, sink.ErrUnfinished)
	require.NoError(t, ctx.Err())
}

func TestASearchOfManyStepsReachesTheLastRow(t *testing.T) {
	t.Parallel()
	d := startPostgres(t)
	require.NoError(t, d.mustOpen(t, "a/", 1, 1).Put(t.Context(), pageOf("a/k", "next")))
	d.sql(`INSERT INTO "Parcel changes" SELECT c.* FROM "Parcel changes" c, generate_series(1, 120000)`)
	require.NoError(t, d.mustOpen(t, "b/", 1, 1).Put(t.Context(), pageOf("b/k", "next")))
	d.removeCursor(sink.NewShare("b/", 1, 1))
	_, err := d.open(t, "b/", 1, 1)
	require.ErrorContains(t, err, "could come twice")
}

func TestATwinThatStartsDuringASearchOfATopicDoesNotWasteIt(t *testing.T) {
	t.Parallel()
	brokers, err := kfake.NewCluster()
	require.NoError(t, err)
	t.Cleanup(brokers.Close)
	d := destination{url: "kafka://" + brokers.ListenAddrs()[0] + "/parcels"}
	require.NoError(t, d.mustOpen(t, "a/", 1, 1).Put(t.Context(), pageOf("a/k", "next")))

	var twin sync.WaitGroup
	var started atomic.Bool
	var twinErr error
	twin.Add(1)
	brokers.ControlKey(int16(kmsg.ListOffsets), func(request kmsg.Request) (kmsg.Response, error, bool) {
		if request.(*kmsg.ListOffsetsRequest).Topics[0].Topic == "parcels" && !started.Swap(true) {
			brokers.SleepControl(func() {
				defer twin.Done()
				_, twinErr = d.open(t, "b/", 1, 1)
			})
		}
		return nil, nil, false
	})
	first := d.mustOpen(t, "b/", 1, 1)
	require.True(t, started.Load())
	twin.Wait()
	require.NoError(t, twinErr)
	require.NoError(t, first.Put(t.Context(), pageOf("b/k", "next")))
}
