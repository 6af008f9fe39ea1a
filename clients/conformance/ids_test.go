package conformance

import (
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/auth/pki"
	"github.com/parcelwise/waybill/internal/auth/token"
)

// away is how long an id is given to age. A weekend would have it expire unsent.
const away = 5 * time.Second

func requireStampedAfter(t *testing.T, got reply, back time.Time) {
	requireOutcome(t, got, "APPLIED", "")
	seq, err := strconv.ParseInt(got.ID.Seq, 10, 64)
	require.NoError(t, err)
	require.Greater(t, seq, back.Add(-away/2).UnixMicro(), "the write had its id while it could not be sent")
}

// outboxRefusedToken queues a write under a token that is no good, one that may only read, one of another name, and an admin's, which may look up any name's ids.
func outboxRefusedToken(t *testing.T, r *rig) {
	readOnly, err := r.cluster.Token(device, token.Read, 100)
	require.NoError(t, err)
	anothers, err := r.cluster.Token("another", token.Write, 100)
	require.NoError(t, err)
	admins, err := r.cluster.Token("depot", token.Admin, 100)
	require.NoError(t, err)
	var outboxes []object
	var drivers []*driver
	for _, refused := range []string{r.token + "x", readOnly, anothers, admins} {
		settings, path := withOutbox(t)
		require.NoError(t, os.WriteFile(path+".token", []byte(refused), 0o600))
		d := r.start(object{"outbox": path, "token": refused, "token_file": path + ".token"})
		d.put(parcel, "queued")
		d.awaitTrouble()
		outboxes, drivers = append(outboxes, settings), append(drivers, d)
	}
	time.Sleep(time.Second)
	for _, d := range drivers {
		d.kill()
	}
	time.Sleep(away)
	back := time.Now()
	for _, settings := range outboxes {
		requireStampedAfter(t, r.start(settings).wait(1), back)
	}
}

// outboxTokenEnds queues a write in its token's last seconds, which may be over before the write leaves.
func outboxTokenEnds(t *testing.T, r *rig) {
	key, err := pki.ReadTokenKey(r.cluster.KeysDir())
	require.NoError(t, err)
	end := time.Now().Add(5 * time.Second).Truncate(time.Second)
	ending, err := token.Issue(key, token.Claims{Name: device, Role: token.Write, Issued: end.Add(-time.Hour), Expires: end})
	require.NoError(t, err)
	settings, _ := withOutbox(t)
	settings["token"] = ending
	d := r.start(settings)
	d.put(parcel, "queued")
	requireStampedAfter(t, d.wait(1), end.Add(away/2))
	r.requireStored(parcel, "queued")
}

// outboxSleeps stops the program while an answer with the time is on its way, once for each kind of request.
func outboxSleeps(t *testing.T, r *rig) {
	settings, _ := withOutbox(t)
	d := r.start(settings)
	var slept sync.Map
	var woken atomic.Int64
	r.network.change(func() {
		r.network.onAnswer = func(path string, status int) {
			if path == "/v1/write" || path == "/v1/writes" || status == http.StatusGone {
				return
			}
			if _, again := slept.LoadOrStore(path, true); !again {
				d.stop()
				woken.Store(time.Now().Add(away).UnixMicro())
				time.AfterFunc(away, func() { _ = syscall.Kill(-d.pid, syscall.SIGCONT) })
			}
		}
	})
	got := d.wait(d.put(parcel, "queued"))
	requireStampedAfter(t, got, time.UnixMicro(woken.Load()))
}

// saveFolder returns what puts the outbox's folder back as it is now.
func saveFolder(t *testing.T, path string) (backup string, restore func()) {
	folder, backup := filepath.Dir(path), t.TempDir()
	require.NoError(t, os.CopyFS(backup, os.DirFS(folder)))
	return backup, func() {
		require.NoError(t, os.RemoveAll(folder))
		require.NoError(t, os.CopyFS(folder, os.DirFS(backup)))
	}
}

// outboxRestored takes all of an outbox's files back to before its writes were sent.
func outboxRestored(t *testing.T, r *rig) {
	settings, path := withOutbox(t)
	r.network.setOnline(false)
	d := r.start(settings)
	d.put(parcel, "first")
	d.put(parcel, "second")
	d.kill()
	_, restore := saveFolder(t, path)

	r.network.setOnline(true)
	d = r.start(settings)
	original := d.wait(2)
	d.wait(d.put(parcel, "not in the backup"))
	d.kill()

	restore()
	d = r.start(settings)
	again := d.wait(2)
	requireApplied(t, again, collected(2)...)
	require.Equal(t, original.ID, again.ID)
	requireApplied(t, d.wait(d.put(parcel, "new")), collected(4)...)
	r.requireStored(parcel, "first", "second", "not in the backup", "new")
}

// restoreAfterSending leaves an outbox with one write queued that has since applied, and returns that write's result.
func restoreAfterSending(t *testing.T, r *rig) (settings object, original reply) {
	settings, path := withOutbox(t)
	queueOffline(r, settings, 1)
	_, restore := saveFolder(t, path)
	r.network.setOnline(true)
	d := r.start(settings)
	original = d.wait(1)
	d.kill()
	restore()
	return settings, original
}

// outboxRestoredElsewhere opens the backup on a device with another name, which has been given the first one's token.
func outboxRestoredElsewhere(t *testing.T, r *rig) {
	settings, original := restoreAfterSending(t, r)
	settings["name"] = "spare"
	again := r.start(settings).wait(1)
	requireApplied(t, again, collected(1)...)
	require.Equal(t, original.ID, again.ID)
	r.requireStored(parcel, "1")
}
