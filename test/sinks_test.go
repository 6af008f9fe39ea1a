package test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/twmb/franz-go/pkg/sasl/scram"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/client"
	"github.com/parcelwise/waybill/internal/auth/token"
	"github.com/parcelwise/waybill/internal/base/durable"
	"github.com/parcelwise/waybill/internal/control/sink"
	"github.com/parcelwise/waybill/internal/verify/devcluster"
	"github.com/parcelwise/waybill/internal/verify/effort"
	"github.com/parcelwise/waybill/internal/verify/load"
	"github.com/parcelwise/waybill/internal/verify/trace"
)

// A destination is a server that a test has started.
type destination struct {
	url string
	// lines returns the changes that it has committed, as the verb would print them.
	lines func() string
	// crash makes its present transactions fail.
	crash func()
	// removeCursor is an operator's mistake.
	removeCursor func(sink.Share)
	// sql runs statements, if it is PostgreSQL.
	sql func(string)
}

// open is for a share, and closes it when the test ends.
func (d destination) open(t *testing.T, prefix string, part, parts uint32) (sink.Sink, error) {
	out, err := sink.Open(t.Context(), d.url, sink.NewShare(prefix, part, parts), time.Minute)
	if err == nil {
		t.Cleanup(out.Close)
	}
	return out, err
}

func (d destination) mustOpen(t *testing.T, prefix string, part, parts uint32) sink.Sink {
	t.Helper()
	out, err := d.open(t, prefix, part, parts)
	require.NoError(t, err)
	return out
}

// pageOf has one change, in the first of any parts.
func pageOf(key, cursor string) *api.ChangePage {
	return &api.ChangePage{Cursor: cursor, Changes: []*api.Change{{Shard: 1, Key: key, Kind: api.Change_EXPIRY}}}
}

var destinations = map[string]func(*testing.T) destination{"PostgreSQL": startPostgres, "Kafka": startFakeKafka}

// unprivileged returns a directory, and the user to run a server in it as. PostgreSQL and PgBouncer refuse to run as root.
func unprivileged(t *testing.T) (string, *syscall.SysProcAttr) {
	dir, err := os.MkdirTemp("", "waybill-postgres") // Another user can't enter the test's own.
	require.NoError(t, err)
	t.Cleanup(func() { os.RemoveAll(dir) })
	var runAs syscall.SysProcAttr
	if os.Geteuid() == 0 {
		nobody, err := user.Lookup("nobody")
		require.NoError(t, err)
		id, _ := strconv.Atoi(nobody.Uid)
		runAs.Credential = &syscall.Credential{Uid: uint32(id), Gid: uint32(id)}
		require.NoError(t, os.Chown(dir, id, id))
	}
	return dir, &runAs
}

func startPostgres(t *testing.T) destination {
	found, _ := filepath.Glob("/usr/lib/postgresql/*/bin/initdb")
	if len(found) == 0 && os.Getenv("CI") != "true" {
		t.Skip("Debian's postgresql is not installed")
	}
	require.NotEmpty(t, found)
	dir, runAs := unprivileged(t)
	command := func(program string, args ...string) *exec.Cmd {
		cmd := exec.Command(filepath.Join(filepath.Dir(found[0]), program), append(args, "-D", dir)...)
		cmd.Dir, cmd.SysProcAttr = dir, runAs
		return cmd
	}
	output, err := command("initdb", "--no-sync", "--auth=trust", "--username=waybill", "--locale=C", "--encoding=UTF8").CombinedOutput()
	require.NoError(t, err, "%s", output)
	ports, err := devcluster.ReservePorts(1)
	require.NoError(t, err)
	t.Cleanup(func() { ports.Release() })

	address := fmt.Sprintf("postgres://waybill@127.0.0.1:%d/postgres?sslmode=disable", ports.First)
	var server *exec.Cmd
	var conn *pgx.Conn
	run := func() {
		server = command("postgres", "-p", fmt.Sprint(ports.First), "--listen_addresses=127.0.0.1", "--unix_socket_directories=", "--fsync=off")
		require.NoError(t, server.Start())
		require.Eventually(t, func() bool { conn, err = pgx.Connect(t.Context(), address); return err == nil }, patience, 20*time.Millisecond)
	}
	stop := func() {
		conn.Close(context.Background())
		require.NoError(t, server.Process.Signal(syscall.SIGQUIT)) // It recovers from that as from a crash.
		_ = server.Wait()
	}
	run()
	t.Cleanup(stop)
	sql := func(statements string) {
		_, err := conn.Exec(t.Context(), statements)
		require.NoError(t, err)
	}
	removeCursor := func(s sink.Share) {
		sql(fmt.Sprintf(`DELETE FROM "Parcel changes_cursors" WHERE (prefix, part, parts) = ('%s', %d, %d)`, s.Prefix, s.Part, s.Parts))
	}
	return destination{url: address + "&table=public.Parcel%20changes", sql: sql, removeCursor: removeCursor, crash: func() { stop(); run() }, lines: func() (lines string) {
		require.NoError(t, conn.QueryRow(t.Context(), `SELECT coalesce(string_agg(coalesce(original, json_build_object(
			'shard', shard, 'position', position, 'time', (extract(epoch FROM time) * 1e6)::bigint, 'key', key, 'kind', kind, 'client', client,
			'seq', seq, 'ops', ops, 'results', results, 'record', record)::text), E'\n' ORDER BY position), '') FROM "Parcel changes"`).Scan(&lines))
		return lines
	}}
}

func startFakeKafka(t *testing.T) destination {
	brokers, err := kfake.NewCluster(kfake.EnableSASL(), kfake.Superuser("SCRAM-SHA-256", "waybill", "p@ss"))
	require.NoError(t, err)
	t.Cleanup(brokers.Close)
	connect := func(options ...kgo.Opt) *kgo.Client {
		client, err := kgo.NewClient(append(options, kgo.SeedBrokers(brokers.ListenAddrs()...), kgo.SASL(scram.Auth{User: "waybill", Pass: "p@ss"}.AsSha256Mechanism()))...)
		require.NoError(t, err)
		return client
	}
	return destination{
		url: "kafka://waybill:p%40ss@" + strings.Join(brokers.ListenAddrs(), ",") + "/parcels?sasl=scram-sha-256",
		crash: func() {
			brokers.ControlKey(int16(kmsg.EndTxn), func(kmsg.Request) (kmsg.Response, error, bool) { return nil, os.ErrClosed, true })
		},
		removeCursor: func(s sink.Share) {
			writer := connect()
			defer writer.Close()
			key := fmt.Appendf(nil, `{"prefix":%q,"part":%d,"parts":%d}`, s.Prefix, s.Part, s.Parts)
			require.NoError(t, writer.ProduceSync(t.Context(), &kgo.Record{Topic: "parcels-cursors", Key: key}).FirstErr())
		},
		lines: func() string {
			reader := connect(kgo.ConsumeTopics("parcels"), kgo.FetchIsolationLevel(kgo.ReadCommitted()), kgo.KeepControlRecords())
			defer reader.Close()
			ctx, cancel := context.WithTimeout(t.Context(), patience)
			defer cancel()
			ends, err := kadm.NewClient(reader).ListEndOffsets(ctx, "parcels")
			require.NoError(t, err)
			var lines strings.Builder
			next := map[int32]int64{}
			for partition, end := range ends["parcels"] {
				for next[partition] < end.Offset {
					fetches := reader.PollFetches(ctx)
					require.NoError(t, fetches.Err())
					for record := range fetches.RecordsAll() {
						if next[record.Partition] = record.Offset + 1; !record.Attrs.IsControl() {
							fmt.Fprintf(&lines, "%s\n", record.Value)
						}
					}
				}
			}
			return lines.String()
		},
	}
}

// requireChanges compares each key's changes, as only their order is promised.
func (d destination) requireChanges(t *testing.T, want []*api.Change) {
	t.Helper()
	byKey := func(changes []*api.Change) []*api.Change {
		slices.SortStableFunc(changes, func(a, b *api.Change) int { return strings.Compare(a.Key, b.Key) })
		return changes
	}
	requireSameChanges(t, byKey(want), byKey(parseChanges(t, d.lines())))
}

func TestADestinationHasEachChangeOnceThroughCrashes(t *testing.T) {
	t.Parallel()
	for name, startDestination := range destinations {
		t.Run(name, func(t *testing.T) {
			c := start(t, devcluster.Config{})
			d, library := startDestination(t), c.consumer()
			writeEveryKind(t, library)
			stop := c.runLoad(func(config *load.Config) { config.FollowUps = true })
			// The second is started by mistake.
			follow := func() *verb { return begin(t, nil, "changes", "--follow", "--to", d.url, c.addr()) }
			consumers := []*verb{follow(), follow()}
			for round := range effort.Of(8, 16) {
				time.Sleep(rand.N(500 * time.Millisecond))
				switch victim := c.Nodes()[round%3]; round % 8 {
				case 2:
					victim.Kill()
					c.restart(victim)
				case 5:
					d.crash()
				default:
					consumers[round%2].kill()
					consumers[round%2] = follow()
				}
			}
			writes := stop()
			consumers[0].kill()
			consumers[1].kill()

			// Writes that were cut off, and their follow-ups, may land a little later.
			var all []*api.Change
			for cursor, copied := "", false; ; copied = true {
				var more []*api.Change
				if more, cursor = drain(t, library, client.ChangeOptions{Cursor: cursor}); len(more) == 0 && copied {
					break
				}
				all = append(all, more...)
				begin(t, nil, "changes", "--to", d.url, "--timeout", patience.String(), c.addr()).succeeds()
			}
			d.requireChanges(t, all)
			byID := map[client.ID]*api.Change{}
			for _, change := range all {
				if id := (client.ID{Client: change.Client, Seq: change.Seq, Key: change.Key}); change.Kind == api.Change_WRITE {
					require.Nil(t, byID[id], "it came twice")
					byID[id] = change
				}
				for _, op := range change.Ops {
					if appended := op.GetAppend(); appended != nil {
						appended.Event = trace.Digest(appended.Event) // The clients' record has only that.
					}
				}
			}
			applied := 0
			for _, x := range writes {
				w, answer := x.Request.GetWrite(), x.Response.GetAnswer()
				switch change := byID[client.ID{Client: w.Client, Seq: w.Seq, Key: w.Key}]; answer.GetOutcome() {
				case api.Outcome_APPLIED:
					told := &api.Change{Ops: w.Ops, Results: answer.Results}
					require.True(t, told.EqualVT(&api.Change{Ops: change.GetOps(), Results: change.GetResults()}), "%v came as %v", w, change)
					applied++
				case api.Outcome_NOT_APPLIED:
					require.Nil(t, change)
				}
			}
			require.Greater(t, applied, 100)
		})
	}
}

func TestATableThatHasLostItsCursorIsRefused(t *testing.T) {
	t.Parallel()
	d := startPostgres(t)
	require.NoError(t, d.mustOpen(t, "", 1, 1).Put(t.Context(), pageOf("k", "next")))
	d.sql(`DROP TABLE "Parcel changes_cursors"`)
	_, err := d.open(t, "", 1, 1)
	require.ErrorContains(t, err, "could come twice")
}

func TestPostgreSQLGetsTextAsItIsWhateverItsSessionsExpect(t *testing.T) {
	t.Parallel()
	d := startPostgres(t)
	d.sql(`ALTER DATABASE postgres SET client_encoding = 'LATIN1'`)
	page := pageOf("Zürich/📦", "next")
	require.NoError(t, d.mustOpen(t, "Zürich/", 1, 1).Put(t.Context(), page))
	d.requireChanges(t, page.Changes)
	require.Equal(t, "next", d.mustOpen(t, "Zürich/", 1, 1).Cursor())

	d.sql(`UPDATE "Parcel changes_cursors" SET prefix = 'ZÃ¼rich/'`) // As the program of format 5 stored it.
	out := d.mustOpen(t, "Zürich/", 1, 1)
	require.Equal(t, "next", out.Cursor())
	require.NoError(t, out.Put(t.Context(), page))

	d.url = strings.Replace(d.url, "Parcel%20changes", strings.Repeat("x", 63), 1)
	_, err := d.open(t, "", 1, 1)
	require.ErrorIs(t, err, sink.ErrUnfit)
}

func TestATableWhoseNameWasGarbledIsNotLeftBehind(t *testing.T) {
	t.Parallel()
	d := startPostgres(t)
	d.sql(`ALTER DATABASE postgres SET client_encoding = 'LATIN1'`)
	garbled := d
	garbled.url, d.url = d.url+"%C3%83%C2%A4", d.url+"%C3%A4" // The program of format 5 made the first of the second.
	require.NoError(t, garbled.mustOpen(t, "", 1, 1).Put(t.Context(), pageOf("k", "next")))
	require.Equal(t, "next", garbled.mustOpen(t, "", 1, 1).Cursor())
	for _, ending := range []string{"", "_cursors"} {
		_, err := d.open(t, "", 1, 1)
		require.ErrorIs(t, err, sink.ErrUnfit)
		require.ErrorContains(t, err, "table=public.Parcel+changes%C3%83%C2%A4 ")
		d.sql(fmt.Sprintf(`SET client_encoding = 'UTF8'; ALTER TABLE "Parcel changesÃ¤%s" RENAME TO "Parcel changesä%[1]s"`, ending))
	}
	require.Equal(t, "next", d.mustOpen(t, "", 1, 1).Cursor())
}

func TestATableThatTakesOnlySmallPagesGetsEveryChange(t *testing.T) {
	c, d := start(t, devcluster.Config{Nodes: 1, Shards: 1}), startPostgres(t)
	d.mustOpen(t, "", 1, 1)
	d.sql(`CREATE FUNCTION tire() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN ASSERT (SELECT count(*) FROM page) < 10; RETURN NULL; END $$;
		CREATE TRIGGER tire AFTER INSERT ON "Parcel changes" REFERENCING NEW TABLE AS page EXECUTE FUNCTION tire()`)
	library := c.consumer()
	for range 30 {
		_, err := library.Write(t.Context(), parcel, client.Append("history", strings.Repeat("x", 5000)))
		require.NoError(t, err)
	}
	begin(t, nil, "changes", "--to", d.url, "--timeout", patience.String(), c.addr()).succeeds()
	all, _ := drain(t, library, client.ChangeOptions{})
	d.requireChanges(t, all)
}

func TestKafkaGivesAPageAsLongAsTheVerbDoes(t *testing.T) {
	t.Parallel()
	brokers, err := kfake.NewCluster()
	require.NoError(t, err)
	defer brokers.Close()
	var allowed atomic.Int32
	brokers.ControlKey(int16(kmsg.InitProducerID), func(request kmsg.Request) (kmsg.Response, error, bool) {
		allowed.Store(request.(*kmsg.InitProducerIDRequest).TransactionTimeoutMillis)
		return nil, nil, false
	})
	destination{url: "kafka://" + brokers.ListenAddrs()[0]}.mustOpen(t, "", 1, 1)
	require.EqualValues(t, time.Minute.Milliseconds(), allowed.Load())
}

// The cluster judges a consumer's request only after the destination has been opened.
func TestAShareThatBringsNoPageBarsNoOther(t *testing.T) {
	t.Parallel()
	for name, startDestination := range destinations {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d := startDestination(t)
			mistaken := d.mustOpen(t, "", 1, 22)
			if d.sql != nil {
				d.sql(`INSERT INTO "Parcel changes_cursors" VALUES ('', 1, 1, '')`) // The program of format 5 left such rows.
			}
			right, first, second := d.mustOpen(t, "a/", 1, 2), pageOf("a/1", "first"), pageOf("a/2", "second")
			require.NoError(t, right.Put(t.Context(), first))
			require.Error(t, mistaken.Put(t.Context(), first))
			_, _ = d.open(t, "a/", 1, 22) // Only Kafka refuses it.
			require.NoError(t, right.Put(t.Context(), second))
			require.Equal(t, "second", d.mustOpen(t, "a/", 1, 2).Cursor())
			d.requireChanges(t, slices.Concat(first.Changes, second.Changes))
		})
	}
}

func TestANarrowTokenFollowsToADestinationAndIsRenewed(t *testing.T) {
	c, d, file := startSecured(t), startFakeKafka(t), filepath.Join(t.TempDir(), "token")
	issue := func(ago time.Duration) {
		claims := issued("depot", token.Read, ago)
		claims.Prefixes = []string{"parcel/"}
		require.NoError(t, durable.WriteFile(file, []byte(c.sign(c.KeysDir(), claims)), 0o600))
	}
	library := c.dial(client.Config{Name: "scanner", Token: c.issue("scanner", token.Write)})
	copies := func(key string) {
		_, err := library.Write(t.Context(), key, client.Add("cents", 1))
		require.NoError(t, err)
		require.Eventually(t, func() bool { return strings.Contains(d.lines(), key) }, patience, 100*time.Millisecond)
	}
	issue(time.Hour)
	d.mustOpen(t, "parcel/", 1, 1)
	follower := begin(t, nil, "changes", "--follow", "--prefix", "parcel/", "--to", d.url, c.addr(), "--token-file", file, "--ca", filepath.Join(c.KeysDir(), "ca.pem"))
	copies("parcel/1")
	c.revoke(c.Node("n1"), "depot")
	follower.says("waits for a new one")
	issue(0)
	copies("parcel/2")
}

func TestADestinationTakesOneConsumerForEachChange(t *testing.T) {
	t.Parallel()
	for name, startDestination := range destinations {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d := startDestination(t)
			page := &api.ChangePage{Cursor: "next", Changes: []*api.Change{
				{Shard: 1, Key: "a/1", Position: 1, Time: 1, Kind: api.Change_RECORD, Record: &api.Record{States: map[string]string{"state": "\x00"}, ExpiresAt: 2}},
				{Shard: 1, Key: "a/1", Position: 2, Time: 2, Kind: api.Change_EXPIRY},
			}}
			slow, err := d.open(t, "a/", 1, 2)
			require.NoError(t, err)
			quick, err := d.open(t, "a/", 1, 2)
			require.NoError(t, err)
			require.NoError(t, quick.Put(t.Context(), page))
			require.Error(t, slow.Put(t.Context(), page))
			again, err := d.open(t, "a/", 1, 2)
			require.NoError(t, err)
			require.Equal(t, "next", again.Cursor())

			for _, overlaps := range []sink.Share{{Prefix: "a/", Part: 1, Parts: 1}, {Prefix: "", Part: 1, Parts: 2}, {Prefix: "a/1", Part: 2, Parts: 3}} {
				_, err = d.open(t, overlaps.Prefix, overlaps.Part, overlaps.Parts)
				require.ErrorContains(t, err, "would bring changes twice")
			}
			for _, apart := range []sink.Share{{Prefix: "a/", Part: 0, Parts: 2}, {Prefix: "b/", Part: 1, Parts: 1}} {
				_, err = d.open(t, apart.Prefix, apart.Part, apart.Parts)
				require.NoError(t, err)
			}
			if quarter, err := d.open(t, "a/", 3, 4); name == "Kafka" {
				require.ErrorIs(t, err, sink.ErrUnfit)
			} else {
				require.NoError(t, err)
				require.Equal(t, "next", quarter.Cursor())
				require.NoError(t, again.Put(t.Context(), &api.ChangePage{Cursor: "later"}))
				require.ErrorIs(t, quarter.Put(t.Context(), page), sink.ErrOvertaken)
				require.Error(t, again.Put(t.Context(), page), "its share has been split")
				require.Equal(t, "later", d.mustOpen(t, "a/", 3, 4).Cursor())
			}
			d.requireChanges(t, page.Changes)
		})
	}
}
