//go:build linux

package main

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// A fault has its nodes to itself. Args are what followed its name, as in slow:2000:12 (kbit/s, seconds).
type fault struct {
	*rand.Rand
	name   string
	args   []string
	taken  []*node
	x      *X
	starts int64
}

func (f *fault) between(low, high float64) time.Duration {
	return time.Duration((low + f.Float64()*(high-low)) * 1e9)
}

func (f *fault) arg(i int, otherwise float64) float64 {
	if i < len(f.args) {
		return must(strconv.ParseFloat(f.args[i], 64))
	}
	return otherwise
}

// length is mostly short, and now and then longer than a lease, a call or the window.
func (f *fault) length(arg int) time.Duration {
	d := []time.Duration{f.between(0, 0.7), f.between(0.5, 2), f.between(1, 5), f.between(1, 5), f.between(4, 22)}[f.IntN(5)]
	return time.Duration(f.arg(arg, d.Seconds()) * 1e9)
}

func (f *fault) take(count int) []*node {
	var some []*node
	for _, i := range f.Perm(len(nodes)) {
		if len(some) < count && !nodes[i].outside.Load() && nodes[i].busy.CompareAndSwap(false, true) {
			some = append(some, nodes[i])
		}
	}
	for _, n := range some {
		f.starts -= n.starts.Load()
		if f.taken = append(f.taken, n); f.x != nil {
			f.x.N |= 1 << n.id
		}
	}
	return some
}

func (f *fault) minority() []*node { return f.take(1 + f.IntN(max(1, (opt.replicas-1)/2))) }

// note records the fault's start. An outage may leave shards without a majority, so no wait counts until it is over.
func (f *fault) note(outage bool, format string, a ...any) {
	down := 0
	for _, n := range nodes {
		if n.busy.Load() {
			down++
		}
	}
	f.x = &X{T0: now(), Via: "fault", Who: f.name, Note: fmt.Sprintf(format, a...)}
	if outage || len(f.taken) > 0 && down > (opt.replicas-1)/2 {
		f.x.Status = 1
	}
	for _, n := range f.taken {
		f.x.N |= 1 << n.id
	}
	if opt.verbose {
		say("%s %s %s", f.name, names(f.taken), f.x.Note)
	}
}

func names(some []*node) string {
	var all []string
	for _, n := range some {
		all = append(all, n.name())
	}
	return strings.Join(all, ",")
}

func ips(some []*node) string {
	all := []string{"127.0.0.250"}
	for _, n := range some {
		all = append(all, n.ip())
	}
	return "{" + strings.Join(all, ",") + "}"
}

func hold(d time.Duration, undo ...func()) {
	time.Sleep(d)
	for _, u := range undo {
		u()
	}
}

func (f *fault) restart(some []*node, s syscall.Signal, outage bool) {
	d := f.length(0)
	f.note(outage, "%v", d)
	each(some, func(n *node) { n.stop(s) })
	time.Sleep(d)
	each(some, (*node).start)
	if f.IntN(2) == 0 {
		each(some, func(n *node) { within(10*time.Second, n.ready) })
	}
}

func (f *fault) pause(some []*node, outage bool) {
	d := f.length(0)
	f.note(outage, "%v", d)
	each(some, func(n *node) { n.signal(syscall.SIGSTOP) })
	time.Sleep(d)
	each(some, func(n *node) { n.signal(syscall.SIGCONT) })
}

// cut drops what some nodes send (out), what they are sent (in), or both. Half the time clients still get through.
func (f *fault) cut(out, in bool, chance string) {
	some, d, spared := f.minority(), f.length(0), "127.0.0.251"
	if f.IntN(2) == 0 {
		spared = clientIP
	}
	var matches []string
	if out {
		matches = append(matches, fmt.Sprintf("ip saddr %[1]s ip daddr != %[1]s ip daddr != %s %s", ips(some), spared, chance))
	}
	if in {
		matches = append(matches, fmt.Sprintf("ip daddr %[1]s ip saddr != %[1]s ip saddr != %s %s", ips(some), spared, chance))
	}
	f.note(false, "%v, clients spared: %v %s", d, spared == clientIP, chance)
	hold(d, drop(matches...))
}

func (f *fault) slowSyncs(some []*node, by, d time.Duration, outage bool) {
	f.note(outage, "syncs take %v for %v", by, d)
	each(some, func(n *node) { n.syncDelay.Store(int64(by)); time.Sleep(d); n.syncDelay.Store(0) })
}

// disks lets one disk at a time be lost. The next must wait until the cluster has made that good.
var disks sync.Mutex
var lostDisks atomic.Int64

// loseDisk with the argument 1, as in rollback:1, has all other nodes go down and come back with this one.
func (f *fault) loseDisk(harm func(n *node, old string)) {
	disks.Lock()
	defer disks.Unlock()
	for _, n := range f.take(1) {
		f.note(false, "")
		old, others := n.dir()+".old", []*node(nil)
		if f.name != "wipe" {
			n.signal(syscall.SIGSTOP)
			time.Sleep(100 * time.Millisecond)
			exec.Command("cp", "-a", "--sparse=always", n.dir(), old).Run()
			n.signal(syscall.SIGCONT)
			time.Sleep(oneOf(f.between(0, 0.2), f.between(0.2, 8)))
		}
		if f.arg(0, 0) == 1 {
			others, f.x.Status = f.take(opt.nodes), 1
		}
		each(append(others, n), oneOf((*node).kill, (*node).reboot))
		harm(n, old)
		os.RemoveAll(old)
		time.Sleep(f.between(0, 2))
		each(append(others, n), (*node).start)
		within(60*time.Second, func() bool { return n.ready() && isSettled() })
		lostDisks.Add(1)
		// Nothing shows when its catalog member is back. If it is not, the next loss may take the catalog's majority.
		time.Sleep(2 * time.Second)
	}
}

func isSettled() bool {
	out, err := admin(10*time.Second, "shard", "list", "--json")
	return err == nil && strings.Count(strings.ReplaceAll(out, " ", ""), `"settled":true`) == opt.shards
}

var faults = map[string]func(*fault){
	"kill":     func(f *fault) { f.restart(f.minority(), syscall.SIGKILL, false) },
	"term":     func(f *fault) { f.restart(f.minority(), syscall.SIGTERM, false) },
	"killmost": func(f *fault) { f.restart(f.take(opt.nodes/2+1), syscall.SIGKILL, true) },
	"killall":  func(f *fault) { f.restart(f.take(opt.nodes), syscall.SIGKILL, true) },
	"termall":  func(f *fault) { f.restart(f.take(opt.nodes), syscall.SIGTERM, true) },
	"pause":    func(f *fault) { f.pause(f.minority(), false) },
	"pauseall": func(f *fault) { f.pause(f.take(opt.nodes-f.IntN(2)), true) },
	"cut":      func(f *fault) { f.cut(true, true, "") },
	"mute":     func(f *fault) { f.cut(true, false, "") },
	"deaf":     func(f *fault) { f.cut(false, true, "") },
	"lossy": func(f *fault) {
		f.cut(true, true, fmt.Sprintf("numgen random mod 100 < %d", int(f.arg(1, float64(3+f.IntN(40))))))
	},
	// A link loses full-sized packets only, as with a wrong MTU.
	"mtu": func(f *fault) { f.cut(true, true, "meta length > 1400") },
	// Outages in a row, each before the last is made good.
	"outages": func(f *fault) {
		all := f.take(opt.nodes)
		f.note(true, "")
		for range 2 + f.IntN(4) {
			each(all, (*node).kill)
			time.Sleep(f.between(0, 1))
			each(all, (*node).start)
			time.Sleep(f.between(0.1, 3))
		}
		each(all, (*node).kill)
		each(all, (*node).start)
	},
	// All lose power, and some of them their last writes. Those come back first, and the others only later.
	"blackout": func(f *fault) {
		all := f.take(opt.nodes)
		losers := all[:min(len(all), 1+f.IntN(opt.nodes))]
		f.note(true, "%s lose their last writes", names(losers))
		by := time.Hour
		if f.IntN(2) == 0 {
			by = f.between(0.02, 0.4)
		}
		each(losers, func(n *node) { n.writeDelay.Store(int64(by)) })
		time.Sleep(f.between(0.02, 2.5))
		each(all, oneOf((*node).kill, (*node).reboot))
		each(losers, func(n *node) { n.writeDelay.Store(0) })
		each(all[:min(len(all), max(len(losers), opt.nodes/2+1))], (*node).start)
		time.Sleep(f.between(0, 4))
		revive(all)
	},
	// One node's log is late, and it dies with its last writes unmade.
	"lastwrites": func(f *fault) {
		some, by := f.minority(), f.between(0.02, 1)
		f.note(false, "%v late", by)
		each(some, func(n *node) { n.writeDelay.Store(int64(by)) })
		time.Sleep(f.between(0.1, 3))
		each(some, func(n *node) { n.kill(); n.writeDelay.Store(0); n.start() })
	},
	// A machine loses power: it falls silent, and no reset tells anyone.
	"power": func(f *fault) {
		some, d := f.minority(), f.length(0)
		f.note(false, "%v", d)
		undo := drop("ip saddr "+ips(some), "ip daddr "+ips(some))
		each(some, (*node).reboot)
		hold(d, undo)
		revive(some)
	},
	// One pair of nodes cannot talk, and each still reaches all others.
	"pair": func(f *fault) {
		for _, a := range f.take(1) {
			b, d := nodes[(a.id+f.IntN(opt.nodes-1))%opt.nodes], f.length(0)
			f.note(false, "and %s, %v", b.name(), d)
			hold(d, drop("ip saddr "+a.ip()+" ip daddr "+b.ip(), "ip saddr "+b.ip()+" ip daddr "+a.ip()))
		}
	},
	// Each link, each way, is down by chance.
	"mesh": func(f *fault) {
		matches, d := []string{"ip saddr 127.0.0.250"}, f.length(0)
		for _, a := range nodes {
			for _, b := range nodes {
				if a != b && f.IntN(4) == 0 {
					matches = append(matches, "ip saddr "+a.ip()+" ip daddr "+b.ip())
				}
			}
		}
		f.note(true, "%v", d)
		hold(d, drop(matches...))
	},
	"flap": func(f *fault) {
		some, end := f.minority(), time.Now().Add(time.Duration(f.arg(0, 3+9*f.Float64())*1e9))
		f.note(false, "")
		for time.Now().Before(end) {
			hold(f.between(0.2, 1.5), drop("ip saddr "+ips(some)+" ip daddr != "+clientIP))
			time.Sleep(f.between(0.05, 1))
		}
	},
	// slow:SECONDS:KBIT:WAYS (0 both, 1 out, 2 in):CLIENTS_TOO:QUEUE_MS
	"slow": func(f *fault) {
		for _, n := range f.take(1) {
			d, kbit := time.Duration(f.arg(0, 3+12*f.Float64())*1e9), int(f.arg(1, float64(int(250)<<f.IntN(5))))
			ways := [][]string{{"src", "dst"}, {"src"}, {"dst"}}[int(f.arg(2, float64(f.IntN(3))))]
			clients, queue := f.arg(3, float64(f.IntN(2))) == 1, int(f.arg(4, float64(int(50)<<f.IntN(5))))
			f.note(false, "%d kbit/s %v for %v, a queue of %d ms, clients too: %v", kbit, ways, d, queue, clients)
			hold(d, throttle(n, kbit, max(kbit*queue/8, 6000), clients, ways...))
		}
	},
	// far:SECONDS:MILLISECONDS
	"far": func(f *fault) {
		for _, n := range f.take(1) {
			d, by := time.Duration(f.arg(0, 3+12*f.Float64())*1e9), time.Duration(f.arg(1, float64(int(30)<<f.IntN(7)))*1e6)
			f.note(false, "%v late for %v", by, d)
			hold(d, delay(n, by))
		}
	},
	// farall:SECONDS:MILLISECONDS, each way
	"farall": func(f *fault) {
		d, by := time.Duration(f.arg(0, 3+12*f.Float64())*1e9), time.Duration(f.arg(1, 5+45*f.Float64())*1e6)
		f.note(by > 50*time.Millisecond, "%v late for %v", by, d)
		var undo []func()
		for _, n := range nodes {
			undo = append(undo, delay(n, by))
		}
		hold(d, undo...)
	},
	// lossyall:SECONDS:PER_THOUSAND
	"lossyall": func(f *fault) {
		d, lost := time.Duration(f.arg(0, 3+12*f.Float64())*1e9), int(f.arg(1, float64(5+f.IntN(45))))
		f.note(false, "%d in a thousand for %v", lost, d)
		hold(d, drop(fmt.Sprintf("numgen random mod 1000 < %d", lost)))
	},
	"stall": func(f *fault) { f.slowSyncs(f.minority(), time.Hour, f.length(0), false) },
	// sync:SECONDS:SYNC_SECONDS
	"sync": func(f *fault) {
		f.slowSyncs(f.minority(), time.Duration(f.arg(1, 0.05+1.5*f.Float64())*1e9), time.Duration(f.arg(0, 3+10*f.Float64())*1e9), false)
	},
	// The nodes stay free for other faults.
	"syncall": func(f *fault) {
		by := time.Duration(f.arg(1, 0.02+1.3*f.Float64()*f.Float64()) * 1e9)
		f.slowSyncs(nodes, by, time.Duration(f.arg(0, 3+10*f.Float64())*1e9), by > 1200*time.Millisecond)
	},
	// slowreads:SECONDS:MILLISECONDS holds back three in ten of all nodes' reads of files, each by up to so long. The nodes stay free for other faults.
	"slowreads": func(f *fault) {
		d, by := time.Duration(f.arg(0, 3+10*f.Float64())*1e9), time.Duration(f.arg(1, float64(int(5)<<f.IntN(5)))*1e6)
		f.note(false, "up to %v for %v", by, d)
		each(nodes, func(n *node) { n.readDelay.Store(int64(by)); time.Sleep(d); n.readDelay.Store(0) })
	},
	"wipe": func(f *fault) { f.loseDisk(func(n *node, _ string) { os.RemoveAll(n.dir()) }) },
	"olddisk": func(f *fault) {
		f.loseDisk(func(n *node, old string) { os.RemoveAll(n.dir()); check(os.Rename(old, n.dir())) })
	},
	"rollback": func(f *fault) { f.loseDisk(func(n *node, old string) { overwrite(n.dir(), old) }) },
	// For three nodes: of a write's two holders, one is rolled back in place while the other stays down.
	// lastholder:1 puts a copy of the old directory in its place instead.
	"lastholder": func(f *fault) {
		all := f.take(3)
		away, holder, rolled := all[0], all[1], all[2]
		f.note(true, "%s is rolled back while %s is down", rolled.name(), holder.name())
		old := rolled.dir() + ".old"
		away.kill()
		time.Sleep(time.Second)
		rolled.signal(syscall.SIGSTOP)
		time.Sleep(100 * time.Millisecond)
		exec.Command("cp", "-a", "--sparse=always", rolled.dir(), old).Run()
		rolled.signal(syscall.SIGCONT)
		time.Sleep(3 * time.Second)
		each(all, oneOf((*node).kill, (*node).reboot))
		if f.arg(0, 0) == 1 {
			os.RemoveAll(rolled.dir())
			check(os.Rename(old, rolled.dir()))
		} else {
			overwrite(rolled.dir(), old)
			os.RemoveAll(old)
		}
		each([]*node{away, rolled}, (*node).start)
		time.Sleep(10 * time.Second)
		holder.start()
		within(30*time.Second, isSettled)
		lostDisks.Add(1)
	},
	"move": func(f *fault) {
		f.note(false, "")
		var wg sync.WaitGroup
		for range 1 + f.IntN(min(opt.shards, 8)) {
			to := members()
			f.Shuffle(len(to), func(i, j int) { to[i], to[j] = to[j], to[i] })
			to = to[:min(len(to), opt.replicas+int(moreReplicas.Load()))]
			shard := fmt.Sprint(f.IntN(opt.shards))
			wg.Go(func() { admin(5*time.Second, "shard", "move", shard, "--to", names(to)) })
		}
		wg.Wait()
	},
	"drain": func(f *fault) {
		name := anyNode().name()
		f.note(false, "%s", name)
		admin(f.between(0.5, 10), "node", "drain", name)
		within(30*time.Second, func() bool { _, err := admin(10*time.Second, "node", "undrain", name); return err == nil })
	},
	"overload": func(f *fault) {
		d := time.Duration(f.arg(0, 1+3*f.Float64()) * 1e9)
		f.note(true, "%v", d)
		overload(d)
	},
	"reboot": func(f *fault) {
		some, d := f.minority(), f.length(0)
		f.note(false, "%v", d)
		each(some, (*node).reboot)
		time.Sleep(d)
		revive(some)
	},
	"rebootall": func(f *fault) {
		all := f.take(opt.nodes)
		f.note(true, "")
		each(all, (*node).reboot)
		each(all, func(n *node) { nap(4 * time.Second); n.start() })
		revive(all)
	},
	"away": (*fault).away,
	// From 3 replicas to 5, or back, whether or not the last change is done.
	"replicas": func(f *fault) {
		more := 2 - moreReplicas.Load()
		f.note(false, "%d", opt.replicas+int(more))
		if _, err := admin(10*time.Second, "config", "set", "replicas", fmt.Sprint(opt.replicas+int(more))); err == nil {
			moreReplicas.Store(more)
			within(f.between(0, 15), isHealthy)
		} else {
			f.x.Who = "replicas (refused)"
		}
	},
	"zones": func(f *fault) {
		zones := []string{"all", "z0", "z1", "z2", "z0,z1", "z1,z2"}[f.IntN(6)]
		f.note(false, "%s", zones)
		admin(5*time.Second, "config", "set", "owner-zones", zones)
	},
	"nocatalog": func(f *fault) {
		d := f.between(1, 8).Round(time.Second)
		f.note(false, "%v", d)
		admin(5*time.Second, "catalog", "suspend", d.String())
		time.Sleep(d)
	},
	// A spare node joins, or one that has left, on a new disk.
	"join": func(f *fault) {
		for _, n := range nodes {
			if n.outside.Load() && n.busy.CompareAndSwap(false, true) {
				f.starts, f.taken = -n.starts.Load()-1, []*node{n}
				f.note(false, "")
				n.outside.Store(false)
				revive(f.taken)
				return
			}
		}
	},
	"leave": func(f *fault) {
		if len(members()) <= opt.replicas+int(moreReplicas.Load()) {
			return
		}
		for _, n := range slices.DeleteFunc(slices.Clone(f.take(1)), func(n *node) bool { return n.id == 1 }) {
			f.note(false, "")
			n.meant.Store(true)
			var out string
			if !within(80*time.Second, func() bool {
				out, _ = admin(20*time.Second, "node", "remove", n.name())
				list, err := admin(5*time.Second, "node", "list")
				return err == nil && !strings.Contains(list, n.ip())
			}) {
				trouble("hang", "%s could not be removed in 80 s: %s", n.name(), out)
				return
			}
			n.outside.Store(true)
			n.joiner.Store(true)
			// The manual says to keep its disk until the cluster is healthy.
			within(30*time.Second, isSettled)
			n.reboot()
			os.RemoveAll(n.dir())
		}
	},
	"none": func(f *fault) {},
}

var moreReplicas atomic.Int64

// revive starts nodes and waits for them. Until a rebooted one has heard from all its peers, it is as good as down.
func revive(some []*node) {
	each(some, (*node).start)
	each(some, func(n *node) { within(20*time.Second, n.ready) })
}

// away keeps a node off until its replicas are rebuilt, or for up to 25 s, so that some rebuilds are under way. Then the others are harmed too, which is an outage.
func (f *fault) away() {
	disks.Lock()
	defer disks.Unlock()
	for _, n := range f.take(1) {
		how, then := f.IntN(4), int(f.arg(0, float64(f.IntN(6))))
		f.note(false, "%s", []string{"killed", "rebooted", "paused", "cut off"}[how])
		back := n.start
		switch how {
		case 0:
			n.kill()
		case 1:
			n.reboot()
		case 2:
			n.signal(syscall.SIGSTOP)
			back = func() { n.signal(syscall.SIGCONT) }
		case 3:
			back = sync.OnceFunc(drop("ip saddr "+n.ip(), "ip daddr "+n.ip()))
		}
		if within(f.between(5, 25), func() bool {
			out, err := admin(10*time.Second, "shard", "list", "--json")
			return err == nil && !strings.Contains(out, `"`+n.name()+`"`)
		}) {
			f.x.Who = "replaced"
		}
		time.Sleep(f.between(0, 2))
		g := &fault{Rand: f.Rand, name: "beside the absent"}
		others := g.take([]int{0, 1, opt.nodes, 1, 1, 1}[then])
		if len(others) == 0 {
			then = 0
		}
		g.note(then > 0, "%s", []string{"nothing", "one reboots", "all reboot", "one goes down as it returns", "one is rolled back", "one is rolled back as it returns"}[then])
		if then >= 4 {
			m, old := others[0], others[0].dir()+".old"
			m.signal(syscall.SIGSTOP)
			time.Sleep(100 * time.Millisecond)
			exec.Command("cp", "-a", "--sparse=always", m.dir(), old).Run()
			m.signal(syscall.SIGCONT)
			time.Sleep(f.between(0.5, 4))
			m.kill()
			overwrite(m.dir(), old)
			os.RemoveAll(old)
			lostDisks.Add(1)
		}
		if then == 3 {
			time.AfterFunc(f.between(0, 1), back)
			time.Sleep(f.between(0, 2))
		}
		if each(others, (*node).reboot); then == 5 {
			back()
		}
		time.Sleep(f.between(1, 3))
		each(others, (*node).start)
		time.Sleep(f.between(0, 5))
		back()
		revive(append(others, n))
		if then >= 4 {
			within(60*time.Second, isSettled)
		}
		g.end()
	}
}

func (f *fault) end() {
	for _, n := range f.taken {
		n.start() // In case it has crashed.
		f.starts += n.starts.Load()
		n.busy.Store(false)
	}
	if f.x != nil {
		f.x.T1, f.x.Restarts = now(), int(f.starts)
		rec.add(f.x)
	}
}

func faultNames() string { return strings.Join(slices.Sorted(maps.Keys(faults)), " ") }

func runFaults(end time.Time) {
	var wg sync.WaitGroup
	for i, series := range strings.Split(opt.faults, "/") {
		r, kinds := rand.New(rand.NewPCG(opt.seed, uint64(i))), strings.Split(series, ",")
		wg.Go(func() {
			for turn := 0; series != ""; turn++ {
				time.Sleep(min(time.Until(end), time.Duration((0.2+1.6*r.Float64())*float64(opt.gap))))
				if time.Until(end) < time.Second {
					return
				}
				kind := kinds[r.IntN(len(kinds))]
				if opt.inTurn && turn == len(kinds) {
					return
				} else if opt.inTurn {
					kind = kinds[turn]
				}
				words := strings.Split(kind, ":")
				f := &fault{Rand: r, name: words[0], args: words[1:]}
				if faults[f.name] == nil {
					cannot("no fault %q", f.name)
				}
				f.run()
			}
		})
	}
	wg.Wait()
	time.Sleep(time.Until(end))
}
