package conformance

import (
	"os"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/auth/pki"
	"github.com/parcelwise/waybill/internal/auth/token"
)

// scopeCases are for tokens that are limited to prefixes and operations.
var scopeCases = []testCase{
	{"narrow-token", time.Hour, narrowToken},
	{"narrow-token-answer-lost", time.Hour, narrowTokenAnswerLost},
	{"outbox-token-narrows", time.Hour, outboxTokenNarrows},
	{"outbox-many-refused", time.Hour, outboxManyRefused},
	{"outbox-narrow-and-renamed", time.Hour, outboxNarrowAndRenamed},
}

// issueNarrow returns a token that lacks move, which claims use. Renewals get it too.
func (r *rig) issueNarrow(name string) string {
	key, err := pki.ReadTokenKey(r.cluster.KeysDir())
	require.NoError(r.t, err)
	ops, err := token.ParseOps([]string{"add", "append"})
	require.NoError(r.t, err)
	issued, err := token.Issue(key, token.Claims{
		Name: name, Role: token.Write, Clients: 100, Issued: time.Now().Add(-time.Minute), Expires: time.Now().Add(time.Hour),
		Scope: token.Scope{Prefixes: []string{"parcel/"}, Ops: ops},
	})
	require.NoError(r.t, err)
	require.NoError(r.t, os.WriteFile(r.tokenFile, []byte(issued), 0o600))
	return issued
}

// depot is out of scope, and in the parcel's shard.
func depot() (key string) {
	for key = "depot/"; api.ShardOf(key, shards) != api.ShardOf(parcel, shards); {
		key += "9"
	}
	return key
}

func requireForbidden(t *testing.T, got reply) {
	t.Helper()
	require.Equal(t, "INVALID FORBIDDEN", got.Outcome+" "+got.Cause, "%+v", got)
}

func narrowToken(t *testing.T, r *rig) {
	d := r.start(object{"token": r.issueNarrow(device)})
	requireForbidden(t, d.write(depot(), collect("stolen")...))
	requireForbidden(t, d.write(parcel, move("state", "", "lost")))
	requireApplied(t, d.write(parcel, collect("1")...), collected(1)...)
	r.requireStored(depot())
}

// narrowTokenAnswerLost has a write that is out of scope go twice. The write itself, or else a cancel, must settle it.
func narrowTokenAnswerLost(t *testing.T, r *rig) {
	d := r.start(object{"token": r.issueNarrow(device)})
	r.network.trap(leaving, func() {})
	if got := d.write(depot(), collect("stolen")...); got.Outcome == "UNKNOWN" {
		requireOutcome(t, d.do("cancel", object{"id": got.ID}), "NOT_APPLIED", "CANCELLED")
	} else {
		requireForbidden(t, got)
	}
}

// outboxTokenNarrows has a write apply, unheard, under a wide token. The next token covers neither that nor the one behind it.
func outboxTokenNarrows(t *testing.T, r *rig) {
	settings, _ := withOutbox(t)
	applied := make(chan struct{})
	var once sync.Once
	r.network.decideFates(func(i item) (f fate) {
		if i.isWrite() {
			once.Do(func() {
				r.postAside(t, "/v1/write", i.body(true))
				r.network.setOnline(false)
				f.lost = true
				close(applied)
			})
		}
		return f
	})
	d := r.start(settings)
	first := d.put(depot(), "wide")
	<-applied
	refused, behind := d.put(depot(), "narrow"), d.put(parcel, "behind")
	d.kill()

	settings["token"] = r.issueNarrow(device)
	r.network.setOnline(true)
	d = r.start(settings)
	requireApplied(t, d.wait(behind), collected(1)...)
	got := d.wait(first)
	require.Equal(t, "APPLIED", got.Outcome)
	require.Empty(t, got.Results)
	requireForbidden(t, d.wait(refused))
	r.requireStored(depot(), "wide")
}

// outboxManyRefused has the first and third of four writes refused. The first's cancel fails the second, and the owner does not hold the fourth.
func outboxManyRefused(t *testing.T, r *rig) {
	settings, _ := withOutbox(t)
	settings["token"] = r.issueNarrow(device)
	r.network.setOnline(false)
	d := r.start(settings)
	numbers := []int{d.put(depot(), "a"), d.put(parcel, "1"), d.put(depot(), "b"), d.put(parcel, "2")}
	var mu sync.Mutex
	var firstCancel, second []byte
	var once sync.Once
	uncancelled := map[uint64][]byte{}
	r.network.decideFates(func(i item) (f fate) {
		mu.Lock()
		defer mu.Unlock()
		switch {
		case i.kind == "cancel":
			delete(uncancelled, i.Seq)
			once.Do(func() {
				if second != nil {
					r.postAside(t, "/v1/cancel", firstCancel)
					r.postAside(t, "/v1/write", second)
				}
			})
		case i.isWrite() && i.Key != parcel:
			uncancelled[i.Seq] = i.body(false)
		case i.isWrite() && uncancelled[i.After] != nil:
			if f.refusal = api.Refusal(api.Cause_WAITING, "for the write before it"); second == nil {
				firstCancel, second = uncancelled[i.After], i.body(true)
			}
		}
		return f
	})
	r.network.setOnline(true)
	requireForbidden(t, d.wait(numbers[0]))
	requireApplied(t, d.wait(numbers[1]), collected(1)...)
	requireForbidden(t, d.wait(numbers[2]))
	requireApplied(t, d.wait(numbers[3]), collected(2)...)
	r.requireStored(parcel, "1", "2")
	r.requireStored(depot())
}

// outboxNarrowAndRenamed may not even read the claims of its old name. That holds up no other shard.
func outboxNarrowAndRenamed(t *testing.T, r *rig) {
	settings, path := withOutbox(t)
	queueOffline(r, settings, 1)
	r.network.setOnline(true)
	d, opened := r.tryStart(object{"outbox": path, "name": "renamed", "token": r.issueNarrow("renamed")})
	if opened.Error != "" { // As in outboxRenamed.
		require.Contains(t, opened.Error, device)
		return
	}
	requireApplied(t, d.wait(d.put(keyBeside(parcel), "elsewhere")), collected(1)...)
	d.kill()
	settings["token"] = r.issueNarrow(device)
	requireApplied(t, r.start(settings).wait(1), collected(1)...)
}

func asyncNarrowToken(t *testing.T, r *rig) {
	d := r.start(object{"token": r.issueNarrow(device)})
	first, refused, last := d.writeAsync(parcel, collect("1")...), d.writeAsync(depot(), collect("stolen")...), d.writeAsync(parcel, collect("2")...)
	requireApplied(t, d.waitAsync(first), collected(1)...)
	requireForbidden(t, d.waitAsync(refused))
	requireApplied(t, d.waitAsync(last), collected(2)...)
	r.requireStored(depot())
}
