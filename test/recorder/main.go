//go:build linux

// The recorder runs a real cluster under load and faults, records all that clients send and get back, and checks the record.
package main

import (
	"flag"
	"fmt"
	"os"
	"os/signal"
	"runtime/debug"
	"strings"
	"syscall"
	"time"
)

var opt struct {
	waybill, old, dir, faults, serve, save, logs, load string
	nodes, spare, replicas, shards, keys               int
	window, keep, duration, gap, limit                 time.Duration
	rate                                               int
	scale, parts, hot, mixed, expiring                 float64
	hotKeys, solos                                     int
	keepLog, erase                                     time.Duration

	seed                            uint64
	large                           int
	clocks, without                 string
	preload, migrate                int
	ledger, secure, follow, imports bool
	tour, waits, verbose, inTurn    bool
}

func say(format string, a ...any) {
	fmt.Printf("%6.1f  %s\n", time.Since(epoch).Seconds(), fmt.Sprintf(format, a...))
}

func cannot(format string, a ...any) {
	killAll()
	keepLogs()
	fmt.Printf("COULD NOT RUN: "+format+"\n", a...)
	os.Exit(2)
}

func main() {
	if len(os.Args) < 2 {
		cannot("give run, check FILE or doctor FILE")
	}
	debug.SetGCPercent(200)
	switch os.Args[1] {
	case "gated":
		execGated(os.Args[2:])
	case "device":
		runDevice(os.Args[2], os.Args[3], os.Args[4], os.Args[5])
		return
	case "doctor-ledger":
		os.Exit(doctorLedger(os.Args[2]))
	case "check-ledger":
		os.Exit(judgeLedger(loadLedger(os.Args[2])).report())
	case "check":
		opt.limit, opt.waits = 10*time.Second, true
		os.Exit(judge(load(os.Args[2])).report())
	case "doctor":
		opt.limit, opt.waits = 10*time.Second, true
		os.Exit(doctor(load(os.Args[2]), os.Args[3:]))
	}
	f := flag.NewFlagSet("run", flag.ExitOnError)
	f.StringVar(&opt.waybill, "waybill", "", "the program")
	f.StringVar(&opt.old, "old", "", "the program that founds the cluster, for the fault `upgrade`")
	f.Float64Var(&opt.parts, "parts", 8, "writes in a hundred that have parts, once the cluster is in format 9")
	f.Float64Var(&opt.hot, "hot", 0, "requests in a hundred that go to the few hot keys")
	f.IntVar(&opt.hotKeys, "hot-keys", 2, "how many hot keys live for good; as many have deadlines")
	f.Float64Var(&opt.mixed, "mixed", 10, "writes in a hundred that have follow-ups to ordinary records")
	f.DurationVar(&opt.keepLog, "keep-log", 0, "the cluster's keep-log, if it is to be trimmed during the run")
	f.DurationVar(&opt.erase, "erase", 0, "the cluster's erase-within; the nodes' files are then searched for erased events")
	f.IntVar(&opt.solos, "solos", 3, "clients that have their keys to themselves, and send writes of any shape")
	f.StringVar(&opt.without, "without", "", "kinds of client to leave out, by their functions' names, such as edger,hasty")
	f.Float64Var(&opt.expiring, "expiring", 25, "writes in a hundred to the keys with deadlines that set one; a busy key expires only if these are few")
	f.StringVar(&opt.dir, "dir", "", "scratch directory")
	f.IntVar(&opt.nodes, "nodes", 3, "nodes")
	f.IntVar(&opt.spare, "spare", 0, "how many of the nodes are no founders, and wait for the fault `join`")
	f.IntVar(&opt.replicas, "replicas", 3, "replicas")
	f.IntVar(&opt.shards, "shards", 16, "shards")
	f.IntVar(&opt.keys, "keys", 200, "keys of each family")
	f.DurationVar(&opt.window, "window", 15*time.Second, "the cluster's window")
	f.DurationVar(&opt.keep, "keep", time.Hour, "how long outcomes are kept")
	f.DurationVar(&opt.duration, "for", time.Minute, "how long the load runs")
	f.DurationVar(&opt.gap, "gap", 2*time.Second, "mean calm between faults")
	f.DurationVar(&opt.limit, "limit", 10*time.Second, "the longest wait allowed")
	f.StringVar(&opt.faults, "faults", "", "faults to draw from, with commas; a slash starts another series that runs beside it: "+faultNames())
	f.StringVar(&opt.load, "load", "all", "all, or steady for only the library clients whose waits are judged")
	f.StringVar(&opt.serve, "serve", "", "more flags for serve")
	f.StringVar(&opt.save, "save", "", "write the record to this file (JSON lines, gzip)")
	f.StringVar(&opt.logs, "logs", "", "if the run fails, keep the record and the nodes' logs in this directory")
	f.IntVar(&opt.rate, "rate", 400, "writes a second from the steady library clients")
	f.Float64Var(&opt.scale, "scale", 1, "multiplies the number of other clients")
	f.IntVar(&opt.large, "large", 5, "events in a thousand that are large")
	f.Uint64Var(&opt.seed, "seed", uint64(time.Now().UnixNano()%1e6), "seeds the faults")
	f.BoolVar(&opt.tour, "tour", true, "at the end, read everything again with each node down in turn")
	f.BoolVar(&opt.waits, "waits", true, "a wait over the limit fails the run; turn it off for faults that leave no room")
	f.BoolVar(&opt.inTurn, "in-turn", false, "take each fault of a series once, in order")
	f.BoolVar(&opt.verbose, "v", false, "print each fault")
	f.BoolVar(&opt.ledger, "ledger", false, "run the load of ledger.go, with outboxes, which can be checked across disasters")
	f.BoolVar(&opt.secure, "secure", false, "with -ledger: TLS, narrow tokens that expire, and encrypted backups")
	f.BoolVar(&opt.follow, "follow", false, "with -ledger: keep a continuous backup, for the faults `cutat` and `restore`")
	f.BoolVar(&opt.imports, "imports", false, "with -ledger: begin an import just before each disaster")
	f.IntVar(&opt.preload, "preload", 0, "with -ledger: first import so many records of 700 bytes, and keep them out of the page cache")
	f.IntVar(&opt.migrate, "migrate", 0, "with -ledger: at the end, import a cut of the fault `backup` into a cluster of so many shards")
	f.StringVar(&opt.clocks, "clocks", "", "the library that gives each node and device a clock of its own; the program must then be linked dynamically")
	f.Parse(os.Args[2:])
	stop := make(chan os.Signal, 1)
	signal.Notify(stop, syscall.SIGINT, syscall.SIGTERM, syscall.SIGHUP)
	go func() { <-stop; cannot("interrupted") }()
	time.AfterFunc(opt.duration+6*time.Minute, func() { cannot("out of time") })

	if opt.ledger {
		opt.mixed = 0
	}
	say("seed %d: %s", opt.seed, strings.Join(os.Args[6:], " "))
	rec.add(&X{T0: now(), Via: "setup", Setup: &Setup{opt.shards, opt.window.Microseconds(), opt.keep.Microseconds(), opt.keepLog.Microseconds(), opt.erase.Microseconds()}})
	setUpNetwork()
	found()
	inFormat9.Store(opt.old == "" && opt.parts > 0)
	if opt.ledger {
		os.Exit(runLedger())
	}
	learnLineage()
	watchDeadlines()
	if opt.mixed > 0 {
		go watchRefused()
	}
	end := time.Now().Add(opt.duration)
	wait := startLoad(end)
	runFaults(end)
	healthy := awaitHealth(90 * time.Second)
	wait()
	if healthy {
		finish()
	}
	killAll()
	xs := rec.snapshot()
	status := judge(xs).report()
	if opt.save != "" {
		save(opt.save, xs)
	}
	if status != 0 && opt.logs != "" {
		keepLogs()
		save(opt.logs+"/record.gz", xs)
	}
	os.Exit(status)
}
