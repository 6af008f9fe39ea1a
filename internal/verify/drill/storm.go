package drill

import (
	"errors"
	"fmt"
	"runtime"
	"time"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/sleep"
	"github.com/parcelwise/waybill/internal/verify/load"
)

const (
	stormLength = 12 * time.Second
	stormKillAt = 3 * time.Second
)

// hotShard is what a storm's figures need to know.
type hotShard struct {
	shard uint32
	// lost holds the shards that the killed node owned.
	lost      []uint32
	succeeded time.Time
}

func (s *strike) storm() error { return s.withHotShard(stormLength, s.killOwner) }

// withHotShard runs a second load beside the first, all on one shard, and soon does harm to that shard.
func (s *strike) withHotShard(length time.Duration, harm func(key string) error) error {
	config := load.Standard(0, length)
	config.Seed, config.Addrs, config.TraceDir = s.random.Uint64(), s.addresses(), s.traceDir()
	config.TLS, config.Token = s.cluster.TLS(), s.token
	config.Warmup, config.Scanners, config.Hubs, config.Counters = time.Second, 0, 0, 1
	config.Hot = load.Hot{Writers: s.StormClients, Rate: s.StormRate, Counters: 1000}
	config.Nodes = s.usageSources()
	started, ended := make(chan time.Time, 1), make(chan error, 1)
	config.OnStart = func(zero time.Time) { started <- zero }
	go func() {
		result, err := load.Run(s.ctx, config)
		if err == nil {
			err = result.Err()
		}
		ended <- err
	}()
	select {
	case err := <-ended:
		return err
	case zero := <-started:
		// The drill's own collection stalls all clients for longer than is normal. One now leaves none for the time that is judged.
		runtime.GC()
		err := errors.Join(sleep.For(s.ctx, time.Until(zero.Add(stormKillAt))), harm(config.HotKey()))
		_ = sleep.For(s.ctx, time.Until(zero.Add(length)))
		s.end()
		return errors.Join(err, s.mend(), <-ended)
	}
}

func (s *strike) killOwner(key string) error {
	n := s.cluster.Node(s.prober.route(s.ctx, s.anyOf(s.members()), key).GetOwner())
	if n == nil {
		return errors.New("no node names the hot shard's owner")
	}
	owners, err := s.owners(s.ctx, n)
	if err != nil {
		return err
	}
	witness := s.anyOf(s.others(n))
	s.begin(n)
	n.Kill()
	for time.Since(s.fault.Start) < readyLimit {
		if route := s.prober.route(s.ctx, witness, key); route != nil && route.Owner != n.Name {
			s.hot = &hotShard{api.ShardOf(key, s.Shards), owners.shardsOf(n), time.Now()}
			s.note("%d clients on shard %d; %s owned it after %.2fs", s.StormClients, s.hot.shard, route.Owner, time.Since(s.fault.Start).Seconds())
			return nil
		}
		if err := sleep.For(s.ctx, 10*time.Millisecond); err != nil {
			return err
		}
	}
	return fmt.Errorf("the hot shard had no new owner after %v", readyLimit)
}
