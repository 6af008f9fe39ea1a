package system

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/valkey-io/valkey-go"

	"github.com/parcelwise/waybill/bench/peers/host"
	"github.com/parcelwise/waybill/bench/peers/load"
)

// valkeyFlags sync every write. No log is ever rewritten, which spares Valkey its forks.
var valkeyFlags = []string{
	"--bind", "127.0.0.1", "--appendonly", "yes", "--appendfsync", "always", "--save", "", "--auto-aof-rewrite-percentage", "0",
	"--repl-diskless-sync-delay", "0", "--latency-tracking", "no",
}

// valkeyWrite takes an id, a key, an amount and an event for each write. It applies the write and
// keeps its result for 15 minutes, or finds that result. A repeat's result is negated.
const valkeyWrite = `
local call, results = redis.call, {}
local seen = call('MGET', unpack(KEYS))
for i = 1, #KEYS do
	if seen[i] then
		results[i] = -seen[i]
	else
		local key, event = ARGV[3*i-2], ARGV[3*i]
		results[i] = call('HINCRBY', 'totals', key, ARGV[3*i-1])
		if event ~= '' then call('RPUSH', key, event) end
		call('SET', KEYS[i], results[i], 'EX', '900')
	end
end
return results`

func findValkey(context.Context) error {
	if _, err := exec.LookPath("valkey-server"); err != nil {
		return errors.New("put valkey-server on the PATH: Debian 13 and conda-forge have a package of that name")
	}
	return nil
}

// valkeyClient gives each connection its own keys, and runs one script for each batch.
type valkeyClient struct {
	primaries    []valkey.Client
	conns, batch int
	script       string
}

func startValkey(ctx context.Context, trial Trial, servers *host.Servers) (load.Client, error) {
	addresses, err := host.Addresses(replicas * trial.Settings.count("primaries"))
	if err != nil {
		return nil, err
	}
	c := &valkeyClient{conns: trial.Settings.count("conns"), batch: trial.Settings.count("batch")}
	for group := range slices.Chunk(addresses, replicas) {
		primary, err := startValkeyGroup(ctx, trial, servers, group)
		if err != nil {
			return nil, err
		}
		context.AfterFunc(ctx, primary.Close)
		c.primaries = append(c.primaries, primary)
		if c.script, err = primary.Do(ctx, primary.B().ScriptLoad().Script(valkeyWrite).Build()).ToString(); err != nil {
			return nil, err
		}
	}
	return c, nil
}

// startValkeyGroup starts a primary at the first address, and waits until its replicas at the others sync what it writes.
func startValkeyGroup(ctx context.Context, trial Trial, servers *host.Servers, addresses []string) (primary valkey.Client, _ error) {
	var role []string
	for _, address := range addresses {
		ip, port, _ := net.SplitHostPort(address)
		dir := filepath.Join(trial.Dir, port)
		if err := os.Mkdir(dir, 0o755); err != nil {
			return nil, err
		}
		args := slices.Concat([]string{"--port", port, "--dir", dir}, valkeyFlags, role, trial.Settings.serverWords())
		if err := servers.Start(ctx, port, "valkey-server", args...); err != nil {
			return nil, err
		}
		if role == nil {
			role = []string{"--replicaof", ip, port}
		}
	}
	err := servers.Await(ctx, func(context.Context) (err error) {
		primary, err = valkey.NewClient(valkey.ClientOption{InitAddress: addresses[:1], DisableCache: true, DisableRetry: true})
		return err
	})
	if err != nil {
		return nil, err
	}
	return primary, servers.Await(ctx, func(ctx context.Context) error {
		b := primary.B()
		replies := primary.DoMulti(ctx, b.Incr().Key("probe").Build(), b.Waitaof().Numlocal(1).Numreplicas(replicas-1).Timeout(1000).Build())
		return checkSynced(replies[1], replicas-1)
	})
}

func checkSynced(reply valkey.ValkeyResult, others int64) error {
	synced, err := reply.AsIntSlice()
	if err == nil && (synced[0] < 1 || synced[1] < others) {
		return fmt.Errorf("WAITAOF answered %v", synced)
	}
	return err
}

func (c *valkeyClient) Queues() int { return len(c.primaries) * c.conns }

func (c *valkeyClient) Serve(ctx context.Context, queue *load.Queue) error {
	return c.primaries[queue.Number%len(c.primaries)].Dedicated(func(conn valkey.DedicatedClient) error {
		for {
			batch := queue.Take(ctx, c.batch)
			if batch == nil {
				return nil
			}
			if err := c.send(ctx, conn, queue, batch); err != nil {
				return err
			}
		}
	})
}

func (c *valkeyClient) send(ctx context.Context, conn valkey.DedicatedClient, queue *load.Queue, batch []*load.Write) error {
	ids, args := make([]string, 0, len(batch)), make([]string, 0, 3*len(batch))
	for _, w := range batch {
		ids = append(ids, strconv.Itoa(w.ID))
		args = append(args, w.Key.String(), strconv.Itoa(int(w.Amount)), string(w.Event()))
	}
	b := conn.B()
	results, err := conn.Do(ctx, b.Evalsha().Sha1(c.script).Numkeys(int64(len(ids))).Key(ids...).Arg(args...).Build()).AsIntSlice()
	if err != nil {
		return err
	}
	// Without the WAIT, a replica may tell of its sync only at its next heartbeat. The two go apart
	// from the script, as Valkey 9.1 can leave a command unread that it got in two parts behind a WAIT.
	waits := conn.DoMulti(ctx, b.Wait().Numreplicas(1).Timeout(0).Build(), b.Waitaof().Numlocal(1).Numreplicas(1).Timeout(0).Build())
	if err := checkSynced(waits[1], 1); err != nil {
		return err
	}
	if len(results) != len(batch) {
		return fmt.Errorf("%w: %d answers to %d writes", load.ErrWrong, len(results), len(batch))
	}
	for i, result := range results {
		queue.Answer(batch[i], max(result, -result), result < 0)
	}
	return nil
}

func (c *valkeyClient) Stored(ctx context.Context) (load.Stored, error) {
	stored := load.Stored{Totals: map[string]int64{}}
	for _, primary := range c.primaries {
		// Only the ids have deadlines.
		const countIDs = `return tonumber(string.match(redis.call('INFO', 'keyspace'), 'expires=(%d+)'))`
		ids, err := primary.Do(ctx, primary.B().Eval().Script(countIDs).Numkeys(0).Build()).AsInt64()
		if err != nil {
			return stored, err
		}
		totals, err := primary.Do(ctx, primary.B().Hgetall().Key("totals").Build()).AsIntMap()
		if err != nil {
			return stored, err
		}
		stored.Writes += ids
		maps.Copy(stored.Totals, totals)
	}
	return stored, nil
}
