//go:build linux

package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/client"
	"github.com/parcelwise/waybill/client/outbox"
)

// The devices of the ledger. Each has an outbox in a process of its own: Go's, or another library's behind its driver from clients/conformance.

type fromDevice struct {
	Tag    string
	Queued bool
	Answer *Answer
}

// runDevice is a process of its own, with an outbox. It queues the entries on its standard input, and prints their results.
// Once that input has ended, it empties the outbox and exits.
func runDevice(dir, who, ip, addrs string) {
	config := client.Config{Name: who, Addrs: strings.Split(addrs, ","), Dialer: func(ctx context.Context, addr string) (net.Conn, error) {
		return (&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(ip)}, Timeout: 2 * time.Second}).DialContext(ctx, "tcp", addr)
	}}
	if _, err := os.Stat(filepath.Join(dir, "keys")); err == nil {
		config = secured(config, dir)
	}
	box := must(outbox.Open(outbox.Config{Path: filepath.Join(dir, who, "outbox.db"), Client: config}))
	tell := func(line fromDevice) { os.Stdout.Write(append(must(json.Marshal(line)), '\n')) }
	go func() {
		for {
			var numbers []uint64
			for _, r := range must(box.Results(context.Background(), 100)) {
				a := answerOf("outbox", 0, r.ID, r.Results, r.With, r.Err)
				tell(fromDevice{Tag: string(r.Write.Note), Answer: &a})
				numbers = append(numbers, r.Number)
			}
			check(box.Forget(numbers...))
		}
	}()
	for in := json.NewDecoder(os.Stdin); ; {
		e := new(Entry)
		if in.Decode(e) != nil {
			empty := func() bool { s := must(box.Status()); return s.Unsettled+s.Settled == 0 }
			for !within(25*time.Second, empty) {
				fmt.Fprintf(os.Stderr, "%s: %+v\n", who, must(box.Status()))
			}
			return
		}
		ops, with, then := e.body()
		must(box.Put(outbox.Write{Key: e.Keys[0], Ops: ops, With: with, Then: then, Note: []byte(e.Tag)}))
		tell(fromDevice{Tag: e.Tag, Queued: true})
	}
}

type device struct {
	who, ip, dir string
	// driver is a command, or nil for Go. A driver reaches the nodes through relays, which send from the device's address.
	driver, relays []string
	entries        map[string]*Entry
	// onResult puts off the kill while an outbox is being emptied.
	onResult func()
	// newestPutBack is the number of the newest backup that has been put back, or 0.
	newestPutBack int64
	// backedUpFor is the last value of backUpAt that it has acted on.
	backedUpFor atomic.Int64
}

func newDevice(i int) *device {
	d := &device{who: fmt.Sprint("device", i), ip: fmt.Sprint("127.0.0.", 100+i), entries: map[string]*Entry{}}
	d.dir = inDir(d.who)
	check(os.MkdirAll(d.dir, 0o755))
	if drivers := strings.Split(os.Getenv("DRIVERS"), ";"); i < len(drivers) && drivers[i] != "" {
		d.driver = strings.Fields(drivers[i])
		for _, n := range nodes {
			addr := fmt.Sprint(n.ip(), ":", 7500+i)
			d.relays = append(d.relays, scheme()+addr)
			go d.relay(must(net.Listen("tcp", addr)), n)
		}
	}
	return d
}

func (d *device) relay(l net.Listener, n *node) {
	for {
		in := must(l.Accept())
		go func() {
			defer in.Close()
			if out, err := (&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(d.ip)}, Timeout: 2 * time.Second}).Dial("tcp", n.addr()); err == nil {
				go func() { io.Copy(out, in); out.Close() }()
				io.Copy(in, out)
			}
		}()
	}
}

func (d *device) draw() *Entry {
	e := newEntry(d.who, true)
	noting(func() { d.entries[e.Tag] = e })
	return e
}

func (d *device) heard(line fromDevice) {
	noting(func() {
		if e := d.entries[line.Tag]; line.Queued {
			e.Owed = len(e.Answers) == 0
		} else {
			d.onResult()
			line.Answer.T0, line.Answer.T1 = e.T0, now()
			line.Answer.PutBack, line.Answer.Copied = d.newestPutBack != 0, e.N < d.newestPutBack
			e.Owed, e.Answers = false, append(e.Answers, *line.Answer)
		}
	})
}

// live runs one process, and kills it after so long. Unless it is busy, it only empties the outbox, and the time counts from the last result.
func (d *device) live(longest time.Duration, busy bool) (emptied bool) {
	cmd, talk := exec.Command(must(os.Executable()), "device", opt.dir, d.who, d.ip, strings.Join(addrs(), ",")), d.talkToGo
	cmd.Env = clockEnv(d.who)
	if setClock(d.who, oneOf(0, 0, 20*time.Minute, -20*time.Minute)); d.driver != nil {
		cmd, talk = exec.Command(d.driver[0], d.driver[1:]...), d.talkToDriver
	}
	cmd.Stderr = os.Stdout
	in, out := must(cmd.StdinPipe()), must(cmd.StdoutPipe())
	spawn(cmd)
	killer := time.AfterFunc(longest, func() { cmd.Process.Kill() })
	d.onResult = func() {
		if !busy && killer.Stop() {
			killer.Reset(longest)
		}
	}
	var over atomic.Bool
	go func() {
		if within(time.Hour, func() bool { return over.Load() || busy && d.backedUpFor.Load() != backUpAt.Load() }); !over.Load() && killer.Stop() {
			killer.Reset(0)
		}
	}()
	defer over.Store(true)
	talk(in, json.NewDecoder(out), busy)
	inTime := killer.Stop()
	if d.driver != nil {
		cmd.Process.Kill()
	}
	if err := cmd.Wait(); inTime && (busy || err != nil && d.driver == nil) {
		trouble("crash", "%s ended by itself: %v", d.who, err)
		time.Sleep(time.Second)
	}
	return inTime
}

func (d *device) talkToGo(in io.WriteCloser, out *json.Decoder, busy bool) {
	if !busy {
		in.Close()
	}
	put := func() { nap(50 * time.Millisecond); in.Write(must(json.Marshal(d.draw()))) }
	var putting sync.WaitGroup
	defer putting.Wait()
	for line := (fromDevice{Queued: busy}); ; d.heard(line) {
		if line.Queued {
			putting.Go(put)
		}
		if line = (fromDevice{}); out.Decode(&line) != nil {
			return
		}
	}
}

func (d *device) talkToDriver(in io.WriteCloser, out *json.Decoder, busy bool) {
	type object = map[string]any
	var reply struct {
		Number                      json.Number
		Error, Outcome, Cause, Note string
		ID                          struct{ Client, Seq string }
		Results                     []string
		Parts                       [][]string
	}
	none, alive := reply, true
	do := func(verb string, command object) bool {
		command["do"], reply = verb, none
		in.Write(append(must(json.Marshal(command)), '\n'))
		var line json.RawMessage
		if alive = alive && out.Decode(&line) == nil; alive {
			check(json.Unmarshal(line, &reply))
		}
		if reply.Error != "" && verb != "wait" { // A result may have been forgotten just before a kill.
			trouble("outbox", "%s: %s: %s", d.who, verb, reply.Error)
			alive = false
		}
		return alive && reply.Error == ""
	}
	number := func(text string) int64 { n, _ := strconv.ParseInt(text, 10, 64); return n }
	opsOf := func(ops []*api.Op) (all []json.RawMessage) {
		for _, op := range ops {
			all = append(all, must(protojson.MarshalOptions{UseProtoNames: true, EmitDefaultValues: true}.Marshal(op)))
		}
		return all
	}
	open := object{"name": d.who, "nodes": d.relays, "ca": "", "token": "", "token_file": inDir(d.who + ".token"), "timeout_ms": 10000, "outbox": filepath.Join(d.dir, "outbox.db")}
	if opt.secure {
		open["ca"], open["token"] = inDir("keys", "ca.pem"), strings.TrimSpace(string(must(os.ReadFile(inDir(d.who+".token")))))
	}
	// The count of collected results is kept beside the outbox, so it goes back with that.
	saved, _ := os.ReadFile(filepath.Join(d.dir, "collected"))
	collected := number(string(saved))
	defer func() { check(os.WriteFile(filepath.Join(d.dir, "collected"), []byte(fmt.Sprint(collected)), 0o644)) }()
	for do("open", open); alive; {
		for i := oneOf(1, 5, 30, 30, 200); i > 0 && busy && alive; i-- {
			e, parts, followUps := d.draw(), []object{}, []object{}
			ops, with, then := e.body()
			for _, p := range with {
				parts = append(parts, object{"key": p.Key, "ops": opsOf(p.Ops)})
			}
			for _, f := range then {
				followUps = append(followUps, object{"key": f.Key, "ops": opsOf(f.Ops)})
			}
			if do("put", object{"key": e.Keys[0], "ops": opsOf(ops), "with": parts, "then": followUps, "note": e.Tag}) {
				d.heard(fromDevice{Tag: e.Tag, Queued: true})
			}
			nap(30 * time.Millisecond)
		}
		do("last", object{})
		for last := number(reply.Number.String()); collected < last && alive; {
			if do("wait", object{"number": collected + 1}) {
				a := &Answer{Call: "outbox of " + filepath.Base(d.driver[0]), Outcome: strings.ToLower(strings.ReplaceAll(reply.Outcome, "_", "")), Cause: reply.Cause,
					Client: reply.ID.Client, Seq: uint64(number(reply.ID.Seq))}
				for _, r := range append([][]string{reply.Results}, reply.Parts...) {
					if len(r) >= 2 {
						a.Places = append(a.Places, Place{number(r[0]), number(r[1])})
					}
				}
				d.heard(fromDevice{Tag: reply.Note, Answer: a})
				do("forget", object{"number": collected + 1})
			}
			if alive {
				collected++
			}
		}
		if !busy {
			return
		}
	}
}

// run kills the device now and then, takes it offline, sets its clock wrong, and puts its files back from a backup.
// At the end it empties the outbox, and then some of the backups, which may be from before any disaster.
func (d *device) run(end time.Time) {
	var backups, risky []int64
	unlucky := chance(50) // The others are put back only at the end.
	backUp := func() int64 {
		backups = append(backups, names64.Add(1))
		sh("cp -a %[1]s %[1]s.%[2]d", d.dir, backups[len(backups)-1])
		return backups[len(backups)-1]
	}
	putBack := func(backup int64) {
		sh("rm -r %[1]s; cp -a %[1]s.%[2]d %[1]s", d.dir, backup)
		noting(func() {
			for _, e := range d.entries {
				if e.N > backup && len(e.Answers) == 0 && time.Now().Before(end) {
					e.Owed, e.Dropped = false, true
				}
			}
		})
		d.newestPutBack = max(d.newestPutBack, backup)
		count("device put back")
	}
	for time.Now().Before(end) {
		if at := backUpAt.Load(); d.backedUpFor.Swap(at) != at {
			online := drop("ip saddr "+d.ip, "ip daddr "+d.ip)
			d.live(time.Until(time.UnixMicro(at)), true)
			risky = append(risky, backUp())
			online()
			d.live(5*time.Second, true)
		}
		online := func() {}
		if chance(35) {
			online = sync.OnceFunc(drop("ip saddr "+d.ip, "ip daddr "+d.ip))
			time.AfterFunc(rand.N(10*time.Second), online)
			count("device offline")
		}
		d.live(min(time.Until(end), rand.N(oneOf(2*time.Second, 8*time.Second, 25*time.Second))), true)
		online()
		count("device killed")
		if unlucky && len(backups) > 0 && chance(30) && time.Until(end) > time.Second {
			putBack(backups[len(backups)-1])
		} else if chance(60) {
			backUp()
		}
	}
	<-faultsOver
	rand.Shuffle(len(backups), func(i, j int) { backups[i], backups[j] = backups[j], backups[i] })
	for i, order, began := 0, append(risky, backups...), time.Now(); ; i++ {
		if !d.live(30*time.Second, false) {
			sh("cp -a %s %[1]s.log", d.dir)
			trouble("hang", "the outbox of %s gave no result for 30 s, after %d old backups", d.who, i)
			return
		} else if i == min(len(order), 7) || i >= len(risky) && time.Since(began) > 30*time.Second {
			return
		}
		putBack(order[i])
	}
}

// backUpAt is a moment just before a disaster. Each device then has a backlog without ids, is backed up, and sends that backlog.
// So the disaster can lose the backlog's claim and keep its writes.
var backUpAt atomic.Int64

func backUpDevices() {
	backUpAt.Store(now() + 3*second)
	time.Sleep(3 * time.Second)
}

var faultsOver = make(chan struct{})
