package test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"
	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/client"
	"github.com/parcelwise/waybill/internal/verify/devcluster"
	"github.com/parcelwise/waybill/internal/verify/effort"
)

const accessKey, secretKey = "operator", "a secret"

// startS3 starts SeaweedFS if its program, weed, is on the path, and otherwise a small server that speaks
// the same protocol and checks only the key's name. It returns the environment that reaches the bucket "backups".
func startS3(t *testing.T) (env []string) {
	var host string
	if weed, err := exec.LookPath("weed"); err == nil {
		host = startSeaweed(t, weed)
	} else {
		s3 := gofakes3.New(s3mem.New()).Server()
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if strings.Contains(r.Header.Get("Authorization"), "Credential="+accessKey+"/") {
				s3.ServeHTTP(w, r)
			} else {
				http.Error(w, "<Error><Code>InvalidAccessKeyId</Code></Error>", http.StatusForbidden)
			}
		}))
		t.Cleanup(server.Close)
		host = server.Listener.Addr().String()
	}
	s3, err := minio.New(host, &minio.Options{Creds: credentials.NewStaticV4(accessKey, secretKey, ""), MaxRetries: 1})
	require.NoError(t, err)
	require.Eventually(t, func() bool { return s3.MakeBucket(t.Context(), "backups", minio.MakeBucketOptions{}) == nil }, patience, 100*time.Millisecond)
	// SeaweedFS takes a while more to have room.
	_, err = s3.PutObject(t.Context(), "backups", "first", strings.NewReader("x"), 1, minio.PutObjectOptions{})
	require.NoError(t, err)
	return []string{"AWS_ENDPOINT_URL=http://" + host, "AWS_ACCESS_KEY_ID=" + accessKey, "AWS_SECRET_ACCESS_KEY=" + secretKey, "AWS_REGION=us-east-1"}
}

func startSeaweed(t *testing.T, weed string) (host string) {
	ports, err := devcluster.ReservePorts(1)
	require.NoError(t, err)
	t.Cleanup(ports.Release)
	dir := t.TempDir()
	users := fmt.Sprintf(`{"identities":[{"name":"operator","actions":["Admin"],"credentials":[{"accessKey":%q,"secretKey":%q}]}]}`, accessKey, secretKey)
	require.NoError(t, os.WriteFile(filepath.Join(dir, "users.json"), []byte(users), 0o600))
	args := []string{"server", "-s3", "-s3.config=users.json", "-dir=.", "-ip=127.0.0.1", "-master.volumeSizeLimitMB=256", "-master.telemetry=false", "-s3.port.iceberg=0", "-s3.port.lance=0"}
	for i, part := range []string{"s3", "master", "volume", "filer"} {
		args = append(args, fmt.Sprintf("-%s.port=%d", part, ports.First+2*i), fmt.Sprintf("-%s.port.grpc=%d", part, ports.First+2*i+1))
	}
	server := exec.Command(weed, args...)
	server.Dir = dir
	require.NoError(t, server.Start())
	t.Cleanup(func() {
		_ = server.Process.Kill()
		_ = server.Wait()
	})
	t.Log("the S3 server is SeaweedFS")
	return fmt.Sprint("127.0.0.1:", ports.First)
}

// awaitCut returns the first cut that it finds after a moment, of a backup that follows. It may read while old objects are dropped.
func awaitCut(t *testing.T, env []string, archive string, after time.Time) (cut time.Time) {
	t.Helper()
	latest := regexp.MustCompile(`follow: sound; .* (\S+) \(read`)
	var said atomic.Value
	defer func() {
		if t.Failed() {
			t.Logf("wanted a cut after %v, and verify last said: %v", after, said.Load())
		}
	}()
	require.Eventually(t, func() bool {
		verify := exec.Command(binary, "backup", "verify", "--from", archive)
		verify.Env = append(os.Environ(), env...)
		output, _ := verify.CombinedOutput()
		said.Store(string(output))
		match := latest.FindSubmatch(output)
		if match == nil {
			return false
		}
		var err error
		cut, err = time.Parse(time.RFC3339Nano, string(match[1]))
		return err == nil && cut.After(after)
	}, patience, 200*time.Millisecond)
	return cut
}

// clocksDiffer is more than a shard's time is ever off this machine's.
const clocksDiffer = 500 * time.Millisecond

func TestFollowingToS3OutlastsTheWholeCluster(t *testing.T) {
	effort.SkipUnlessThorough(t)
	const shards, archive = 16, "s3://backups/parcels"
	old := start(t, devcluster.Config{Nodes: 6, Shards: shards, Window: shortWindow})
	env := startS3(t)
	wrong := append(env[:len(env):len(env)], "AWS_ACCESS_KEY_ID=stranger")
	begin(t, wrong, "backup", "--to", archive, old.addr()).fails("credentials were refused")

	stopLoad := old.runLoad()
	follow := func() *verb { return begin(t, env, "backup", "--follow", "--to", archive, old.addr()) }
	following := follow()
	following.says("saved")

	// The shard goes to other nodes altogether, an owner is killed, and so is the backup.
	shard := old.settle(old.Node("n1"), "/v1/route?key=k", nil)
	var elsewhere []string
	for _, node := range old.Nodes() {
		if !strings.Contains(strings.Join(shard.Replicas, ","), node.Name) {
			elsewhere = append(elsewhere, node.Name)
		}
	}
	begin(t, nil, "shard", "move", fmt.Sprint(shard.Shard), "--to", strings.Join(elsewhere, ","), old.addr()).succeeds()
	old.Node("n1").Kill()
	awaitCut(t, env, archive, time.Now())
	following.kill()
	old.restart(old.Node("n1"))
	mistake := time.Now()
	following = follow()
	following.says("saved")
	old.freeze(old.Node("n2"))
	awaitCut(t, env, archive, time.Now())
	require.NoError(t, old.Node("n2").Resume())
	awaitCut(t, env, archive, time.Now())

	time.Sleep(time.Second) // The disaster falls between two cuts.
	old.destroy()
	lost, writes := time.Now(), stopLoad()
	require.NoError(t, following.cmd.Process.Signal(syscall.SIGTERM))
	following.succeeds()

	fresh := old.another(devcluster.Config{Shards: shards})
	begin(t, wrong, "restore", "--from", archive, fresh.addr()).fails("credentials were refused")
	earlier := old.another(devcluster.Config{Nodes: 1, Shards: shards})
	goingBack := begin(t, env, "restore", "--from", archive, "--at", mistake.Format(time.RFC3339Nano), earlier.addr())
	cut := cutIn(t, begin(t, env, "restore", "--from", archive, fresh.addr()).succeeds())
	t.Logf("the last %v were lost", lost.Sub(cut))
	fresh.auditRestored(writes, cut.Add(-clocksDiffer), cut.Add(clocksDiffer))
	goingBack.succeeds()
	earlier.auditRestored(writes, mistake.Add(-clocksDiffer), mistake.Add(clocksDiffer))
}

func TestFollowingDropsOnlyWhatIsOld(t *testing.T) {
	old := start(t, devcluster.Config{Nodes: 1, Shards: 4, Window: shortWindow})
	archive := t.TempDir()
	begin(t, nil, "backup", "--to", archive, old.addr()).succeeds()
	once := filesIn(t, archive)
	following := begin(t, nil, "backup", "--follow", "--to", archive, "--interval=100ms", "--images-every=500ms", "--keep=2s", old.addr())
	following.says("saved")
	first := cutIn(t, following.String())
	firstManifest, err := filepath.Glob(filepath.Join(archive, "*", "follow", "cuts", "*"))
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		old.fill(3)
		_, err := os.Stat(firstManifest[0])
		return err != nil
	}, patience, 20*time.Millisecond)
	awaitCut(t, nil, archive, time.Now().Add(clocksDiffer))
	following.kill()

	require.Subset(t, filesIn(t, archive), once)
	oldest := regexp.MustCompile(`cuts from (\S+)`).FindStringSubmatch(begin(t, nil, "backup", "verify", "--from", archive).succeeds())[1]
	latest, early := old.another(devcluster.Config{Nodes: 1, Shards: 4}), old.another(devcluster.Config{Nodes: 1, Shards: 4})
	begin(t, nil, "restore", "--from", archive, "--at", first.Format(time.RFC3339Nano), early.addr()).fails("no backup holds")
	goingBack := begin(t, nil, "restore", "--from", archive, "--at", oldest, early.addr())
	begin(t, nil, "restore", "--from", archive, latest.addr()).succeeds()
	goingBack.succeeds()
	require.Equal(t, old.export(), latest.export())
}

// A cluster whose disks are all put back keeps its id, and writes other entries at the same indexes.
func TestFollowingDoesNotSpliceTwoHistories(t *testing.T) {
	old := start(t, devcluster.Config{Nodes: 1, Shards: 2, Window: shortWindow})
	node, archive, yesterday := old.Node("n1"), t.TempDir(), t.TempDir()
	old.fill(5)
	require.NoError(t, node.Stop())
	require.NoError(t, os.CopyFS(yesterday, os.DirFS(node.Disk())))
	old.restart(node)
	follow := func() {
		following := begin(t, nil, "backup", "--follow", "--to", archive, "--interval=200ms", old.addr())
		awaitCut(t, nil, archive, time.Now().Add(clocksDiffer))
		following.kill()
	}
	for i := range 10 {
		old.collect(node, fmt.Sprint("undone/", i))
	}
	follow()

	node.Kill()
	require.NoError(t, node.Wipe())
	require.NoError(t, os.CopyFS(node.Dir, os.DirFS(yesterday)))
	old.requireWaitForAcceptedLoss(node)
	old.fill(300)
	follow()
	fresh := old.another(devcluster.Config{Nodes: 1, Shards: 2})
	begin(t, nil, "restore", "--from", archive, fresh.addr()).succeeds()
	require.Equal(t, old.export(), fresh.export())
}

func TestFollowingKeepsAndReportsAHistoryThatTheClusterHasLost(t *testing.T) {
	effort.SkipUnlessThorough(t)
	c, archive := start(t, devcluster.Config{Nodes: 1, Shards: 1, Window: shortWindow}), t.TempDir()
	follow := func() *verb {
		return begin(t, nil, "backup", "--follow", "--to", archive, "--interval=100ms", "--images-every=500ms", "--keep=1s", c.addr())
	}
	c.fill(5)
	putBack := c.copyDisks()
	node := c.Node("n1")
	c.collect(node, "undone")
	lost, following := c.export(), follow()
	awaitCut(t, nil, archive, time.Now().Add(clocksDiffer))
	require.NotContains(t, c.verb(node, "status"), "go back")

	putBack()
	following.says("1 shards have gone back")
	cut := regexp.MustCompile(`The cut (\S+) is from before`).FindStringSubmatch(following.String())[1]
	warns := func() bool { return strings.Contains(c.verb(node, "status"), "Its cut "+cut) }
	require.Eventually(t, warns, patience, 100*time.Millisecond)
	_, values := scrape(t, http.DefaultClient, node, "")
	require.EqualValues(t, 1, values["waybill_shards_went_back"])

	// Only the destination remembers it.
	following.kill()
	node.Kill()
	c.restart(node)
	following = follow()
	require.Eventually(t, warns, patience, 100*time.Millisecond)
	awaitCut(t, nil, archive, time.Now().Add(4*time.Second))
	fresh := c.another(devcluster.Config{Nodes: 1, Shards: 1})
	begin(t, nil, "restore", "--from", archive, "--at", cut, "--rehearsal", fresh.addr()).succeeds()
	require.Equal(t, lost, fresh.export())

	kept, err := filepath.Glob(filepath.Join(archive, "*", "follow", "undone", "*"))
	require.NoError(t, err)
	require.NoError(t, os.RemoveAll(filepath.Dir(kept[0])))
	require.Eventually(t, func() bool {
		_, err := os.Stat(strings.Replace(kept[0], "/undone/", "/cuts/", 1))
		return err != nil && !warns()
	}, patience, 100*time.Millisecond)
	following.kill()
}

// Any cut must have each follow-up of its writes either done or queued, and no other.
func TestEveryCutKeepsFollowUpsWithTheirWrites(t *testing.T) {
	const shards, scanners, cuts = 8, 20, 3
	old := start(t, devcluster.Config{Shards: shards, Window: shortWindow})
	archive := t.TempDir()
	begin(t, nil, "backup", "--follow", "--to", archive, "--interval=200ms", old.addr()).says("saved")
	library, err := client.Dial(t.Context(), client.Config{Name: "scanner", Addrs: old.Addresses()})
	require.NoError(t, err)
	var writers sync.WaitGroup
	for i := range scanners {
		writers.Go(func() {
			cash := []client.Op{client.Add("cents", 1)}
			for n, err := 0, error(nil); err == nil; n++ {
				_, err = library.WriteThen(t.Context(), fmt.Sprint("parcel/", i), cash, client.Then(fmt.Sprint("driver/", n%7), cash...))
			}
		})
	}
	var moments []time.Time
	for i := range cuts {
		old.restart(old.Nodes()[i])
		moments = append(moments, time.Now())
	}
	awaitCut(t, nil, archive, time.Now())
	require.NoError(t, library.Close())
	writers.Wait()

	var restored []cluster
	var restores []*verb
	for i, moment := range moments {
		restored = append(restored, old.another(devcluster.Config{Nodes: 1, Shards: shards}))
		restores = append(restores, begin(t, nil, "restore", "--from", archive, "--at", moment.Format(time.RFC3339Nano), restored[i].addr()))
	}
	for i, c := range restored {
		restores[i].succeeds()
		sum := func(prefix string) (cents int) {
			for _, r := range c.export("--prefix=" + prefix) {
				n, _ := strconv.Atoi(r.Counters["cents"])
				cents += n
			}
			return cents
		}
		collected := sum("parcel/")
		require.Positive(t, collected)
		require.Eventually(t, func() bool { return sum("driver/") >= collected }, patience, 100*time.Millisecond)
		require.Eventually(t, func() bool {
			_, values := scrape(t, http.DefaultClient, c.Node("n1"), "")
			queued, known := values["waybill_follow_ups_queued"]
			return known && queued == 0
		}, patience, 100*time.Millisecond)
		require.Equal(t, collected, sum("driver/"))
	}
}
