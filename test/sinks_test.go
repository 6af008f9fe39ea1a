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
}

var destinations = map[string]func(*testing.T) destination{"PostgreSQL": startPostgres, "Kafka": startFakeKafka}

func startPostgres(t *testing.T) destination {
	found, _ := filepath.Glob("/usr/lib/postgresql/*/bin/initdb")
	if len(found) == 0 && os.Getenv("CI") != "true" {
		t.Skip("Debian's postgresql is not installed")
	}
	require.NotEmpty(t, found)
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
	command := func(program string, args ...string) *exec.Cmd {
		cmd := exec.Command(filepath.Join(filepath.Dir(found[0]), program), append(args, "-D", dir)...)
		cmd.Dir, cmd.SysProcAttr = dir, &runAs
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
	return destination{url: address + "&table=public.Parcel%20changes", crash: func() { stop(); run() }, lines: func() (lines string) {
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
	return destination{
		url: "kafka://waybill:p%40ss@" + strings.Join(brokers.ListenAddrs(), ",") + "/parcels?sasl=scram-sha-256",
		crash: func() {
			brokers.ControlKey(int16(kmsg.EndTxn), func(kmsg.Request) (kmsg.Response, error, bool) { return nil, os.ErrClosed, true })
		},
		lines: func() string {
			reader, err := kgo.NewClient(kgo.SeedBrokers(brokers.ListenAddrs()...), kgo.SASL(scram.Auth{User: "waybill", Pass: "p@ss"}.AsSha256Mechanism()),
				kgo.ConsumeTopics("parcels"), kgo.FetchIsolationLevel(kgo.ReadCommitted()), kgo.KeepControlRecords())
			require.NoError(t, err)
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
	d, all := startPostgres(t), sink.NewShare("", 1, 1)
	out, err := sink.Open(t.Context(), d.url, all)
	require.NoError(t, err)
	defer out.Close()
	require.NoError(t, out.Put(t.Context(), &api.ChangePage{Cursor: "next", Changes: []*api.Change{{Key: "k", Kind: api.Change_EXPIRY}}}))
	address, _, _ := strings.Cut(d.url, "&table")
	conn, err := pgx.Connect(t.Context(), address)
	require.NoError(t, err)
	defer conn.Close(t.Context())
	_, err = conn.Exec(t.Context(), `DROP TABLE "Parcel changes_cursors"`)
	require.NoError(t, err)
	_, err = sink.Open(t.Context(), d.url, all)
	require.ErrorContains(t, err, "could come twice")
}

func TestADestinationTakesOneConsumerForEachChange(t *testing.T) {
	t.Parallel()
	for name, startDestination := range destinations {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d := startDestination(t)
			open := func(prefix string, part, parts uint32) (sink.Sink, error) {
				out, err := sink.Open(t.Context(), d.url, sink.NewShare(prefix, part, parts))
				if err == nil {
					t.Cleanup(out.Close)
				}
				return out, err
			}
			page := &api.ChangePage{Cursor: "next", Changes: []*api.Change{
				{Key: "a/1", Position: 1, Time: 1, Kind: api.Change_RECORD, Record: &api.Record{States: map[string]string{"state": "\x00"}, ExpiresAt: 2}},
				{Key: "a/1", Position: 2, Time: 2, Kind: api.Change_EXPIRY},
			}}
			slow, err := open("a/", 1, 2)
			require.NoError(t, err)
			quick, err := open("a/", 1, 2)
			require.NoError(t, err)
			require.NoError(t, quick.Put(t.Context(), page))
			require.Error(t, slow.Put(t.Context(), page))
			again, err := open("a/", 1, 2)
			require.NoError(t, err)
			require.Equal(t, "next", again.Cursor())

			for _, overlaps := range []sink.Share{{Prefix: "a/", Part: 1, Parts: 1}, {Prefix: "", Part: 1, Parts: 2}, {Prefix: "a/1", Part: 2, Parts: 3}} {
				_, err = open(overlaps.Prefix, overlaps.Part, overlaps.Parts)
				require.ErrorContains(t, err, "would bring changes twice")
			}
			for _, apart := range []sink.Share{{Prefix: "a/", Part: 0, Parts: 2}, {Prefix: "b/", Part: 1, Parts: 1}} {
				_, err = open(apart.Prefix, apart.Part, apart.Parts)
				require.NoError(t, err)
			}
			if quarter, err := open("a/", 3, 4); name == "Kafka" {
				require.ErrorIs(t, err, sink.ErrUnfit)
			} else {
				require.NoError(t, err)
				require.Equal(t, "next", quarter.Cursor())
				require.Error(t, again.Put(t.Context(), page), "its share has been split")
			}
			d.requireChanges(t, page.Changes)
		})
	}
}
