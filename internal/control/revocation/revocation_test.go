package revocation

import (
	"context"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/auth/token"
	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/engine/once"
	"github.com/parcelwise/waybill/internal/transport/peer"
)

func open(path string) *List { return Open(path, slog.New(slog.DiscardHandler)) }

func newList(t *testing.T) *List { return open(filepath.Join(t.TempDir(), "revocations")) }

func TestOrderDoesNotMatter(t *testing.T) {
	now := time.Now()
	early, late := Entries{"a": now.Unix() - 10, "b": now.Unix()}, Entries{"a": now.Unix()}
	one, other := newList(t), newList(t)
	for list, steps := range map[*List][]Entries{one: {early, late}, other: {late, early, early}} {
		for _, news := range steps {
			require.NoError(t, list.merge(news, MaxNames, now))
		}
		require.True(t, list.Revoked(token.Claims{Name: "a", Issued: now}))
		require.False(t, list.Revoked(token.Claims{Name: "a", Issued: now.Add(time.Second)}))
		require.False(t, list.Revoked(token.Claims{Name: "c", Issued: now}))
	}
	require.Equal(t, one.current.Load(), other.current.Load())
	require.Equal(t, one.current.Load(), open(one.path).current.Load())
}

func TestTheListIsBounded(t *testing.T) {
	now, l, full := time.Now(), newList(t), Entries{}
	for i := range MaxNames {
		full["scanner-"+strconv.Itoa(i)] = now.Unix()
	}
	require.NoError(t, l.merge(full, MaxNames, now))
	require.ErrorIs(t, l.merge(Entries{"new": now.Unix()}, MaxNames, now), ErrFull)

	// An entry is kept for as long as a token from its time can last, and then makes room.
	require.ErrorIs(t, l.merge(Entries{"new": now.Unix()}, MaxNames, now.Add(token.MaxLifetime)), ErrFull)
	later := now.Add(token.MaxLifetime + time.Hour)
	require.NoError(t, l.merge(Entries{"new": later.Unix(), "old": now.Unix()}, MaxNames, later))
	require.Equal(t, Entries{"new": later.Unix()}, l.Entries())
}

func TestANameCountsOnceHoweverItIsRevoked(t *testing.T) {
	now, l := time.Now(), newList(t)
	for _, name := range []string{"a", "b", "a"} {
		require.NoError(t, l.merge(Revocation{Name: name, Until: now, AnyDate: true}.Entries(), 2, now))
	}
	require.ErrorIs(t, l.merge(Revocation{Name: "c", Until: now, AnyDate: true}.Entries(), 2, now), ErrFull)
	require.Len(t, l.Entries().Revocations(), 2)
}

func TestARevocationOfAnyDateOutlastsEveryToken(t *testing.T) {
	now, l := time.Now(), newList(t)
	later := now.Add(token.MaxLifetime + time.Hour)
	require.NoError(t, l.merge(Revocation{Name: "stolen", Until: now, AnyDate: true}.Entries(), 1, now))
	require.NoError(t, l.merge(Entries{"new": later.Unix()}, 1, later))
	require.True(t, l.Revoked(token.Claims{Name: "stolen", Issued: later}))

	other := newList(t)
	require.NoError(t, other.merge(l.Entries(), 1, later))
	require.Equal(t, l.Entries(), other.Entries())
}

func TestAFailedSaveIsReportedAndMadeUp(t *testing.T) {
	now, dir := time.Now(), filepath.Join(t.TempDir(), "missing")
	l := open(filepath.Join(dir, "revocations"))
	require.Error(t, l.merge(Entries{"a": now.Unix()}, MaxNames, now))
	require.True(t, l.Revoked(token.Claims{Name: "a", Issued: now}))
	require.NoError(t, os.Mkdir(dir, 0o700))
	require.NoError(t, l.save())
	require.True(t, open(l.path).Revoked(token.Claims{Name: "a", Issued: now}))
}

func TestADetachedCopyRevokesNothingInTheRealCluster(t *testing.T) {
	now := time.Now()
	original := &Spreader{List: newList(t), Cluster: func() string { return "REAL" }}
	mux := http.NewServeMux()
	original.Register(mux)
	server := httptest.NewTLSServer(peer.Guard(mux))
	defer server.Close()
	for id, passes := range map[string]bool{"COPY": false, "REAL": true} {
		caller := &Spreader{List: newList(t), Client: server.Client(), Cluster: func() string { return id }, Others: func() []cluster.Node {
			return []cluster.Node{{PeerAddr: server.Listener.Addr().String()}}
		}}
		_, err := caller.Revoke(t.Context(), Revocation{Name: id, Until: now}, now)
		require.NoError(t, err)
		require.Equal(t, passes, original.List.Revoked(token.Claims{Name: id, Issued: now}), id)
	}
}

func TestANodeThatWasLeftOutLearns(t *testing.T) {
	now := time.Now()
	knowing := &Spreader{List: newList(t), Others: func() []cluster.Node { return nil }}
	mux := http.NewServeMux()
	knowing.Register(mux)
	server := httptest.NewTLSServer(peer.Guard(mux))
	defer server.Close()
	left := &Spreader{List: newList(t), Client: server.Client(), Others: func() []cluster.Node {
		return []cluster.Node{{PeerAddr: server.Listener.Addr().String()}}
	}}

	_, err := knowing.Revoke(t.Context(), Revocation{Name: "before", Until: now}, now)
	require.NoError(t, err)
	require.False(t, left.List.Known())
	left.CatchUp(t.Context())
	require.True(t, left.List.Known())

	_, err = knowing.Revoke(t.Context(), Revocation{Name: "after", Until: now}, now)
	require.NoError(t, err)
	ctx, stop := context.WithCancel(t.Context())
	done := make(chan struct{})
	go func() {
		left.Run(ctx)
		close(done)
	}()
	require.Eventually(t, func() bool { return left.List.Entries().Names() == 2 }, time.Minute, 10*time.Millisecond)
	stop()
	<-done
}

func TestAFastClockForgetsNoRevocation(t *testing.T) {
	then := time.Now().Add(-2 * token.MaxLifetime)
	for _, clusterTime := range []uint64{0, uint64(then.UnixMicro())} {
		s := &Spreader{List: newList(t), Others: func() []cluster.Node { return nil }, ClusterTime: func() uint64 { return clusterTime }}
		_, err := s.Revoke(t.Context(), Revocation{Name: "stolen", Until: then}, time.Now())
		require.NoError(t, err)
		require.True(t, s.List.Revoked(token.Claims{Name: "stolen", Issued: then}))
	}
}

func TestACutOffEndsNoTokenAndTakesNoNamesPlace(t *testing.T) {
	now, l := time.Now().Truncate(time.Second), newList(t)
	for _, name := range []string{"a", "b"} {
		l.CutOff(name, now)
		require.NoError(t, l.merge(l.cutOffs.take(), 1, now))
	}
	require.False(t, l.Revoked(token.Claims{Name: "a", Issued: now.Add(-time.Hour)}))
	require.Empty(t, l.Entries().Revocations())
	want := []once.Revoked{{At: uint64(now.UnixMicro()), Name: "a"}}
	require.Equal(t, want, l.ByTime())
	require.NoError(t, l.merge(Entries{"a": now.Unix() - 3600}, 1, now))
	require.Equal(t, []once.Revoked{{At: uint64(now.Add(-time.Hour - token.MaxAhead).UnixMicro()), Name: "a"}, want[0]}, open(l.path).ByTime())

	require.NoError(t, l.merge(l.Entries(), 1, now.Add(2*token.MaxLifetime)))
	require.Empty(t, l.Entries())
}

func TestALaterCutOffHidesNoRevocation(t *testing.T) {
	now, l := time.Now().Truncate(time.Second), newList(t)
	later := now.Add(time.Minute)
	require.NoError(t, l.merge(Revocation{Name: "van", Until: now, Made: now}.Entries(), MaxNames, now))
	l.CutOff("van", later)
	require.NoError(t, l.merge(l.cutOffs.take(), MaxNames, later))
	require.Equal(t, []once.Revoked{{At: uint64(now.UnixMicro()), Name: "van"}, {At: uint64(later.UnixMicro()), Name: "van"}}, l.ByTime())
}

func TestOwnersAreStillToldAMomentThatALaterHasReplaced(t *testing.T) {
	now := time.Unix(1_800_000_000, 0)
	for _, news := range []func(time.Time) Entries{
		func(at time.Time) Entries { return Revocation{Name: "van", Until: at, Made: at}.Entries() },
		func(at time.Time) Entries { return Entries{"van" + cutOff: at.Unix()} },
	} {
		l := newList(t)
		var all []once.Revoked
		for i := range 10 {
			at := now.Add(time.Duration(i) * time.Second)
			require.NoError(t, l.merge(news(at), MaxNames, at))
			all = append(all, once.Revoked{At: uint64(at.UnixMicro()), Name: "van"})
			require.Equal(t, all[max(i-4, 0):], l.ByTime())
		}
		require.NoError(t, l.merge(nil, MaxNames, now.Add(2*token.MaxLifetime)))
		require.Empty(t, l.ByTime())
	}
}
