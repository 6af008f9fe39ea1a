//go:build linux

package main

import (
	"fmt"
	"maps"
	"os"
	"os/exec"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// The faults of a larger cluster, of an upgrade, and of a machine that withholds its processors.

func init() {
	maps.Copy(faults, map[string]func(*fault){
		// beside:REBOOTS needs five nodes, and zone:REBOOTS nine.
		"beside":  func(f *fault) { f.rebootBeside(f.take(1)) },
		"zone":    func(f *fault) { f.rebootBeside(f.takeZone()) },
		"spared":  (*fault).spared,
		"starve":  (*fault).starve,
		"upgrade": func(f *fault) { upgrading.Do(f.upgrade) },
	})
}

// seize waits until no other fault has the node.
func (f *fault) seize(n *node) {
	for !n.busy.CompareAndSwap(false, true) {
		time.Sleep(time.Millisecond)
	}
	f.starts, f.taken = f.starts-n.starts.Load(), append(f.taken, n)
}

func (f *fault) takeZone() []*node {
	zone := f.IntN(opt.replicas)
	for _, n := range members() {
		if (n.id-1)%opt.replicas == zone {
			f.seize(n)
		}
	}
	return f.taken
}

func darken(some []*node) (undo func()) {
	undo = drop("ip saddr "+ips(some), "ip daddr "+ips(some))
	each(some, (*node).reboot)
	return undo
}

// rebootBeside reboots other nodes, one at a time, while these stay dark. Each reboot is an outage only until that node has been started.
// The dark nodes stay away for longer than the limit after that, so a shard that waits for them fails the run.
func (f *fault) rebootBeside(dark []*node) {
	f.note(false, "")
	f.x.Status = 0
	undo := darken(dark)
	time.Sleep(f.between(5, 9))
	for range int(f.arg(0, 1)) {
		g := &fault{Rand: f.Rand, name: "reboot beside the dark"}
		one := g.take(1)
		g.note(true, "")
		each(one, (*node).reboot)
		time.Sleep(f.between(0, 3))
		g.end()
		time.Sleep(opt.limit + 2*time.Second)
	}
	undo()
	revive(dark)
}

// spared has two nodes commit while a third is cut off. Then one of the two goes dark, and the other reboots on a disk that was put back.
// One disk is harmed, so nothing may be lost.
func (f *fault) spared() {
	disks.Lock()
	defer disks.Unlock()
	all := f.take(3)
	if len(all) < 3 {
		return
	}
	rolled, cut, dark := all[0], all[1:2], all[2:]
	f.note(true, "is rolled back, cut off and dark")
	old := rolled.dir() + ".old"
	rolled.signal(syscall.SIGSTOP)
	time.Sleep(100 * time.Millisecond)
	exec.Command("cp", "-a", "--sparse=always", rolled.dir(), old).Run()
	rolled.signal(syscall.SIGCONT)
	time.Sleep(f.between(0.2, 2))
	heal := drop("ip saddr "+ips(cut), "ip daddr "+ips(cut))
	time.Sleep(f.between(0.2, 4))
	light := darken(dark)
	time.Sleep(f.between(0, 5))
	rolled.reboot()
	overwrite(rolled.dir(), old)
	os.RemoveAll(old)
	heal()
	rolled.start()
	hold(f.between(4, 8), light)
	revive(all)
	within(60*time.Second, isSettled)
	lostDisks.Add(1)
}

// starve:SECONDS:SPINNERS confines a node to one processor, which it must share with busy loops.
func (f *fault) starve() {
	var all unix.CPUSet
	check(unix.SchedGetaffinity(0, &all))
	var cpus []string
	for cpu := 0; len(cpus) < all.Count(); cpu++ {
		if all.IsSet(cpu) {
			cpus = append(cpus, fmt.Sprint(cpu))
		}
	}
	last := cpus[len(cpus)-1]
	for _, n := range f.take(1) {
		d, count := time.Duration(f.arg(0, 8+17*f.Float64())*1e9), int(f.arg(1, float64(int(4)<<f.IntN(4))))
		f.note(false, "%d busy loops for %v", count, d)
		n.confine(last)
		var loops []*exec.Cmd
		for range count {
			cmd := exec.Command("taskset", "-c", last, "sh", "-c", "while :; do :; done")
			cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
			started := make(chan error)
			spawner <- func() { started <- cmd.Start() }
			check(<-started)
			loops = append(loops, cmd)
		}
		before := n.owned()
		time.Sleep(d)
		say("%s owned %s shards as it began to starve, and %s at the end", n.name(), before, n.owned())
		for _, cmd := range loops {
			cmd.Process.Kill()
		}
		for _, cmd := range loops {
			cmd.Wait()
		}
		n.confine(cpus[0] + "-" + last)
	}
}

func (n *node) confine(cpus string) {
	n.Lock()
	defer n.Unlock()
	if n.process != nil {
		exec.Command("taskset", "-a", "-c", "-p", cpus, fmt.Sprint(n.process.Pid)).Run()
	}
}

var upgrading sync.Once

// upgrade takes each node to the new program, all or some of them back, and those forward again. Then it finalizes.
func (f *fault) upgrade() {
	roll := func(name string, old bool, count int) {
		some := slices.DeleteFunc(members(), func(n *node) bool { return n.old.Load() == old })
		f.Shuffle(len(some), func(i, j int) { some[i], some[j] = some[j], some[i] })
		for _, n := range some[:min(count, len(some))] {
			g := &fault{Rand: f.Rand, name: name}
			g.seize(n)
			g.note(false, "")
			n.stop([]syscall.Signal{syscall.SIGTERM, syscall.SIGTERM, syscall.SIGKILL}[f.IntN(3)])
			n.old.Store(old)
			revive(g.taken)
			g.end()
			time.Sleep(f.between(0.5, 2.5))
		}
	}
	roll("to the new program", false, opt.nodes)
	time.Sleep(5 * time.Second)
	roll("back to the old program", true, int(f.arg(0, float64(opt.nodes))))
	roll("to the new program", false, opt.nodes)
	f.note(false, "finalize")
	var out string
	if !within(60*time.Second, func() (ok bool) {
		var err error
		out, err = admin(20*time.Second, "upgrade", "finalize")
		return err == nil
	}) {
		trouble("hang", "the upgrade could not be finalized: %s", out)
		return
	}
	say("finalized: %q", out)
	inFormat9.Store(true)
}
