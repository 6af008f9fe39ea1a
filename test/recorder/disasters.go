//go:build linux

package main

import (
	"bufio"
	"context"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/parcelwise/waybill/api"
)

// What an operator does, and wrong clocks. All but `clock` and `trust` need -ledger.

func init() {
	maps.Copy(faults, map[string]func(*fault){
		"backup":    (*fault).backup,
		"cutat":     (*fault).cutAt,
		"restore":   (*fault).restore,
		"recover":   (*fault).recover,
		"coldstart": (*fault).coldStart,
		"revoke":    (*fault).revoke,
		"import":    func(f *fault) { f.note(false, ""); imports.another().wait() },
		// clock:NODES steps the wall clocks of up to so many nodes, for a while.
		"clock": func(f *fault) {
			d, some := f.length(1), f.Perm(len(nodes))[:1+f.IntN(int(f.arg(0, 1)))]
			by := []time.Duration{2 * time.Second, time.Minute, time.Hour, 400 * 24 * time.Hour}[f.IntN(4)] * time.Duration(1-2*f.IntN(2))
			f.note(false, "%d by %v for %v", len(some), by, d)
			if len(some) > len(nodes)/2 {
				timeIsOff.Store(true)
			}
			for _, i := range some {
				setClock(nodes[i].name(), by)
				defer setClock(nodes[i].name(), 0)
			}
			time.Sleep(d)
		},
		"trust": func(f *fault) {
			trusting.Do(func() {
				f.note(false, "")
				if !within(30*time.Second, func() bool { _, err := admin(10*time.Second, "config", "set", "trust-disks", "on"); return err == nil }) {
					cannot("trust-disks was refused")
				}
			})
		},
	})
}

var trusting sync.Once

// A disaster has the cluster to itself. An import goes on through it.
var disaster sync.RWMutex

func (f *fault) run() {
	switch f.name {
	case "restore", "recover", "coldstart":
		disaster.Lock()
		defer disaster.Unlock()
	case "import":
	default:
		disaster.RLock()
		defer disaster.RUnlock()
	}
	faults[f.name](f)
	f.end()
}

func spawn(cmd *exec.Cmd) {
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	started := make(chan error)
	spawner <- func() { started <- cmd.Start() }
	check(<-started)
}

// tool runs a command that needs no cluster.
func tool(args ...string) (string, error) {
	out, err := exec.Command(opt.waybill, args...).CombinedOutput()
	return string(out), err
}

func surelyDone(out string, err error) string {
	if err != nil {
		cannot("%v: %s", err, out)
	}
	return out
}

// timeIsOff is set once most clocks have been wrong.
var timeIsOff atomic.Bool

// timeAhead is how far cluster time was from the recorder's at the last disaster. WasAhead is the error that an operator would have written down.
var timeAhead atomic.Int64
var wasAhead time.Duration

// backupMissedIt is set if the continuous backup ended before the time was fast. Its restore then sets the time back.
var backupMissedIt bool

func ours(clusterTime int64) int64 { return clusterTime - timeAhead.Load() }

func measureTime() {
	if timeIsOff.Load() {
		t := new(api.Time)
		within(10*time.Second, func() bool {
			t0 := now()
			call("http", anyNode(), "time?", "", nil, t, time.Second)
			timeAhead.Store(int64(t.Now) - t0)
			return t.Now != 0 && now()-t0 < 50_000
		})
		say("cluster time is %.1f s ahead", float64(timeAhead.Load())/1e6)
	}
}

// setClock and clockEnv give one process a wall clock of its own. The machine's is left alone.
func setClock(name string, by time.Duration) {
	if opt.clocks != "" {
		file := must(os.OpenFile(inDir(name+".clock"), os.O_CREATE|os.O_RDWR, 0o644))
		defer file.Close()
		check(file.Truncate(32))
		page := must(unix.Mmap(int(file.Fd()), 0, 32, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED))
		binary.NativeEndian.PutUint64(page, uint64(by))
		unix.Munmap(page)
	}
}

func clockEnv(name string) []string {
	if opt.clocks == "" {
		return nil
	} else if _, err := os.Stat(inDir(name + ".clock")); err != nil {
		setClock(name, 0)
	}
	return append(os.Environ(), "LD_PRELOAD="+opt.clocks, "CLOCK_FILE="+inDir(name+".clock"))
}

// coldStart:SECONDS:END_BACKUP reboots all nodes on clocks that are off by so much, and corrects those later.
func (f *fault) coldStart() {
	by, all := time.Duration(f.arg(0, 3600))*time.Second, f.take(opt.nodes)
	f.note(true, "%v", by)
	timeIsOff.Store(true)
	if backupMissedIt = f.arg(1, 0) == 1; backupMissedIt {
		continuous.stop()
	}
	each(all, func(n *node) { n.reboot(); setClock(n.name(), by) })
	revive(all)
	wasAhead = max(wasAhead, by)
	if measureTime(); by > 0 && timeAhead.Load() < by.Microseconds()/2 {
		cannot("the nodes do not follow the stand-in clocks")
	}
	time.Sleep(f.between(4, 10))
	each(all, func(n *node) { setClock(n.name(), 0) })
}

func makeKeys() {
	args := []string{"certs", "--keys", inDir("keys")}
	for _, n := range nodes {
		args = append(args, n.name()+"="+n.ip())
	}
	surelyDone(tool(args...))
	issueToken("operator", "--role", "admin", "--clients", "16")
	os.Setenv("WAYBILL_ADDR", adminAddrs())
	os.Setenv("WAYBILL_CA", inDir("keys", "ca.pem"))
	os.Setenv("WAYBILL_TOKEN_FILE", inDir("operator.token"))
	web.TLSClientConfig = tlsOf(inDir("keys", "ca.pem"))
}

func issueToken(who string, args ...string) bool {
	token, err := exec.Command(opt.waybill, append([]string{"token", "issue", who, "--keys", inDir("keys")}, args...)...).Output()
	if path := inDir(who + ".token"); err == nil {
		draft := fmt.Sprint(path, serial.Add(1))
		check(os.WriteFile(draft, token, 0o600))
		check(os.Rename(draft, path))
	}
	return err == nil
}

var narrow = []string{"--role", "write", "--prefix", "p/", "--prefix", "b/", "--prefix", "d/", "--ops", "add,append,move,expire"}

// keepToken issues a narrow token. One that is renewed lasts 10 s, and is sometimes renewed too late.
func keepToken(who string, renewed bool) {
	if !opt.secure {
		return
	}
	args := slices.Concat(narrow, []string{"--for", map[bool]string{true: "10s", false: "1h"}[renewed]})
	if !issueToken(who, args...) {
		cannot("no token for %s", who)
	}
	go func() {
		for renewed {
			time.Sleep(4*time.Second + rand.N(8*time.Second))
			issueToken(who, args...)
		}
	}()
}

// revoke ends a holder's token for good, or a working client's until it has been replaced.
func (f *fault) revoke() {
	who := []string{fmt.Sprint("holder", f.IntN(holders)), fmt.Sprint("clerk", f.IntN(clerks)), fmt.Sprint("device", f.IntN(devices))}[max(0, f.IntN(4)-1)]
	f.note(false, "%s", who)
	out, err := admin(10*time.Second, "token", "revoke", who)
	if !strings.HasPrefix(who, "holder") {
		time.Sleep(f.between(0, 3))
		if !within(40*time.Second, func() bool {
			return issueToken(who, slices.Concat(narrow, []string{"--for", "10s", "--replace", "--addr", adminAddrs()})...)
		}) {
			trouble("hang", "the token of %s could not be replaced", who)
		}
	} else if err == nil && strings.Contains(out, "revoked on every node") {
		noting(func() {
			if book.Revoked[who] == 0 {
				book.Revoked[who] = now()
			}
		})
		time.Sleep(5 * time.Second) // A restore repeats only the revocations from before its cut.
	}
}

func backupFlags(flag, dir string) []string {
	if !opt.secure {
		return []string{flag, inDir(dir)}
	}
	tool("backup", "key", inDir("backup.key")) // It fails if there is one.
	return []string{flag, inDir(dir), "--key-file", inDir("backup.key")}
}

// continuous is the continuous backup, under a supervisor that also kills it now and then.
var continuous supervisor

type supervisor struct {
	cluster string
	cancel  func()
	ended   sync.WaitGroup
}

func (s *supervisor) start() {
	out, _ := admin(10*time.Second, "status")
	s.cluster = regexp.MustCompile(`[A-Z2-7]{26}`).FindString(out)
	var ctx context.Context
	ctx, s.cancel = context.WithCancel(context.Background())
	s.ended.Go(func() {
		log := must(os.OpenFile(inDir("follow.log"), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644))
		defer log.Close()
		for ; ctx.Err() == nil; nap(time.Second) {
			life, cancel := context.WithTimeout(ctx, 8*time.Second+rand.N(40*time.Second))
			cmd := exec.Command(program(nodes...), append([]string{"backup", "--follow", "--addr", adminAddrs()}, backupFlags("--to", "follow")...)...)
			cmd.Stdout, cmd.Stderr = log, log
			spawn(cmd)
			context.AfterFunc(life, func() { cmd.Process.Kill() })
			cmd.Wait()
			cancel()
			count("continuous backup started")
		}
	})
}

func (s *supervisor) stop() {
	if s.cancel != nil {
		s.cancel()
		s.ended.Wait()
	}
}

func (s *supervisor) source() []string {
	return append(backupFlags("--from", "follow"), "--cluster", s.cluster)
}

// finish waits until the continuous backup has a cut of the calm cluster.
func (s *supervisor) finish() {
	measureTime()
	var cut *State
	var err error
	if calm := now(); within(40*time.Second, func() bool {
		cut, err = export("the last cut", io.Discard, s.source()...)
		return err == nil && cut.From > calm-5*second
	}) {
		cut.keep()
	} else {
		trouble("hang", "the continuous backup has no recent cut: %v", err)
	}
	s.stop()
	if out, err := tool(append([]string{"backup", "verify"}, backupFlags("--from", "follow")...)...); err != nil {
		trouble("backup", "verify: %v: %s", err, out)
	}
}

func rfc3339(t int64) string { return time.UnixMicro(t).UTC().Format(time.RFC3339Nano) }

var stamp = regexp.MustCompile(`\d{4}-\d\d-\d\dT[0-9:.]+Z`)

func timeIn(text string) int64 {
	t, err := time.Parse(time.RFC3339Nano, stamp.FindString(text))
	if err != nil {
		return 0
	}
	return t.UnixMicro()
}

func (f *fault) cutAt() {
	f.note(false, "")
	at := now() - f.between(3, 12).Microseconds()
	if s, err := export("the cut at "+rfc3339(at), io.Discard, append(continuous.source(), "--at", rfc3339(at))...); err == nil {
		s.From, s.To = at-cutSlack, at+cutSlack
		s.keep()
	} else {
		count("times that the backup could not give")
		say("%.300v", err)
	}
}

// lastCut is the latest single backup, with its export in cut.jsonl.
var lastCut *State

func (f *fault) backup() {
	f.note(false, "")
	defer os.RemoveAll(inDir("once"))
	began := now()
	if out, err := admin(40*time.Second, append([]string{"backup"}, backupFlags("--to", "once")...)...); err != nil {
		count("backups that failed")
		say("backup: %v: %.300s", err, out)
		return
	}
	done, file := now(), must(os.Create(inDir("next.jsonl")))
	defer file.Close()
	s, err := export(fmt.Sprint("the backup of ", rfc3339(began)), file, backupFlags("--from", "once")...)
	if err != nil {
		trouble("backup", "a backup that was saved cannot be exported: %v", err)
		return
	}
	if s.From, s.To = max(s.From, began), min(s.To, done); timeIsOff.Load() {
		s.From, s.To = began, done
	}
	if s.keep(); lastCut == nil || len(s.Queued) > 0 {
		lastCut = s
		check(os.Rename(inDir("next.jsonl"), inDir("cut.jsonl")))
	}
}

func refound() {
	each(nodes, func(n *node) { n.reboot(); os.RemoveAll(n.dir()) })
	each(nodes, (*node).start)
	surelyDone(admin(90*time.Second, "init"))
}

// doggedly runs a command that may be run again. It kills the first run at some moment, and a node during the second.
func doggedly(first time.Duration, killNode bool, args ...string) (said string, ok bool) {
	for try := range 6 {
		var killing sync.WaitGroup
		if try == 1 && killNode {
			killing.Go(func() { nap(first); n := anyNode(); n.kill(); nap(time.Second); n.start() })
		}
		out, err := admin(map[bool]time.Duration{true: rand.N(first), false: 90 * time.Second}[try == 0], args...)
		killing.Wait()
		if said += out; err == nil {
			return said, true
		} else if try > 0 {
			say("%s failed, and is run again: %v: %s", args[0], err, out[max(0, len(out)-400):])
			time.Sleep(2 * time.Second)
		}
	}
	trouble("hang", "%v failed five times: %s", args, said[max(0, len(said)-1500):])
	return said, false
}

// Loss is what an operator has accepted: a shard's writes from one time on, until the disks died. Shard is -1 for a restore.
type Loss struct {
	Shard      int
	From, Died int64
	// Done is when a recovery had ended.
	Done int64
	// Doubts has "CLIENT SEQ" for each write that the command listed as in doubt. Dropped is set if those were given up.
	Doubts  []string
	Dropped bool
}

// restore:SECONDS loses the whole cluster, and restores the continuous backup: its last cut, or the moment so long before.
func (f *fault) restore() {
	all, back := f.take(opt.nodes), f.arg(0, 0)
	f.note(true, "")
	if opt.imports {
		imports.another()
	}
	backUpDevices()
	time.Sleep(f.between(0, 2))
	if measureTime(); backupMissedIt {
		timeAhead.Store(0)
	}
	each(all, (*node).reboot)
	died := now()
	defer drop("ip saddr { 127.0.0.2, 127.0.0.100-127.0.0.199 }")()
	imports.away.Lock()
	defer imports.away.Unlock()
	continuous.stop()
	args := continuous.source()
	cut, err := export("the cut to restore", io.Discard, args...)
	if at := append(continuous.source(), "--at", rfc3339(died-int64(back)*second)); back > 0 {
		if earlier, err := export("the earlier cut to restore", io.Discard, at...); err == nil {
			cut, args = earlier, at
			count("restores to a time")
		}
	}
	if err != nil {
		cannot("nothing to restore: %v", err)
	}
	cut.keep()
	say("restoring the cut of %.1f s before the loss", float64(died-cut.From-cutSlack)/1e6)
	noting(func() { book.Losses = append(book.Losses, &Loss{Shard: -1, From: cut.From + cutSlack, Died: died}) })
	refound()
	if _, ok := doggedly(3*time.Second, true, append([]string{"restore"}, args...)...); ok {
		time.Sleep(3 * time.Second) // For the follow-ups.
		exportLive("restored", cut.From, cut.To)
	}
	timeAhead.Store(0)
	wasAhead = 0
	continuous.start()
}

// recover:DROP loses two disks for good, often while a third node is cut off and so falls behind.
func (f *fault) recover() {
	if !within(60*time.Second, isSettled) {
		trouble("hang", "the shards did not settle in 60 s")
		return
	}
	all, behind := f.take(opt.nodes), f.between(0, 4)*time.Duration(min(f.IntN(4), 1))
	for (all[0].id-all[1].id)%opt.replicas == 0 {
		f.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	}
	lost, dropped := all[:2], f.arg(0, 0) == 1
	f.note(true, "%s are lost, and %s is %v behind", names(lost), all[2].name(), behind)
	measureTime()
	backUpDevices()
	if opt.imports {
		imports.another()
	}
	heal := drop("ip saddr "+all[2].ip()+" ip daddr "+ips(lost), "ip daddr "+all[2].ip()+" ip saddr "+ips(lost))
	time.Sleep(behind)
	each(lost, func(n *node) { n.reboot() })
	died := now()
	each(lost, func(n *node) { os.RemoveAll(n.dir()) })
	heal()
	each(lost, (*node).start)
	within(30*time.Second, func() bool {
		out, _ := admin(10*time.Second, "shard", "recover")
		return strings.Contains(out, "lost their majority") || strings.Contains(out, "lost its majority. N")
	})
	args := []string{"shard", "recover", "--accept-loss", "--old-machines-off"}
	if dropped {
		args = append(args, "--drop-in-doubt")
	}
	if wasAhead > 0 {
		args = append(args, "--was-ahead", wasAhead.String())
	}
	said, _ := doggedly(4*time.Second, false, args...)
	os.WriteFile(inDir(fmt.Sprint("recover-", died, ".log")), []byte(said), 0o644)
	losses := map[int]*Loss{}
	for line := range strings.Lines(said) {
		var shard int
		var client string
		var seq uint64
		if _, err := fmt.Sscanf(line, "shard %d: in doubt: client %q, seq %d", &shard, &client, &seq); err == nil && losses[shard] != nil {
			losses[shard].Doubts = append(losses[shard].Doubts, fmt.Sprint(client, " ", seq))
			count("writes in doubt")
		} else if strings.Contains(line, "may be missing") && losses[shard] == nil {
			losses[shard] = &Loss{Shard: shard, From: ours(timeIn(line)), Died: died, Done: now(), Dropped: dropped}
		}
	}
	say("recovered %d shards", len(losses))
	noting(func() { book.Losses = slices.AppendSeq(book.Losses, maps.Values(losses)) })
	listRefused()
}

// Listed is a row of `refused list`: one follow-up or part, or a gap.
type Listed struct {
	Tag, Key       string
	Source, Target uint32
	After, Through int64
}

// listRefused notes the rows and clears them, as the manual says.
func listRefused() {
	var out string
	var rows []struct {
		Shard   int
		Refused json.RawMessage
	}
	if !within(60*time.Second, func() bool {
		out, _ = admin(30*time.Second, "refused", "list", "--json")
		return json.Unmarshal([]byte(out), &rows) == nil
	}) {
		trouble("hang", "refused list: %s", out)
	}
	through := map[int]uint64{}
	for _, row := range rows {
		r := new(api.RefusedFollowUp)
		check(protojson.Unmarshal(row.Refused, r))
		l := Listed{Key: r.FollowUp.GetKey(), Source: r.Gap.GetSource(), Target: r.Gap.GetTarget(), After: ours(int64(r.Gap.GetAfter())), Through: ours(int64(r.Gap.GetThrough()))}
		if ops := r.FollowUp.GetOps(); len(ops) > 1 {
			l.Tag = strings.Fields(ops[1].GetAppend().Event)[0]
		}
		noting(func() { book.Listed = append(book.Listed, l) })
		through[row.Shard] = max(through[row.Shard], r.Position)
	}
	for shard, position := range through {
		admin(10*time.Second, "refused", "clear", strconv.Itoa(shard), "--through", fmt.Sprint(position))
	}
}

// importedLength is the number of events that a file gives a record. A few have thousands, and arrive in steps.
func importedLength(key string) int {
	if n := amountOf(key); strings.HasPrefix(key, "i/big") {
		return 1
	} else if n%300 == 0 {
		return 1000 + int(n>>10%2000)
	} else {
		return 1 + int(n>>10%4)
	}
}

func importedSum(key string) (sum int64) {
	for i := range importedLength(key) {
		sum += amountOf(fmt.Sprint(key, "#", i))
	}
	return sum
}

// imports has the files. Each is imported until that succeeds, and once more at the end, since a disaster may have undone some of it.
var imports importer

type importer struct {
	sync.Mutex
	files   []string
	running sync.WaitGroup
	// away is held while nothing may be written to a new cluster.
	away sync.RWMutex
}

type underWay chan struct{}

func (u underWay) wait() { <-u }

func (im *importer) another() underWay { return im.begin(fmt.Sprint("i/", serial.Add(1), "/"), 3000) }

func (im *importer) begin(prefix string, records int) underWay {
	path, done := inDir(strings.ReplaceAll(prefix, "/", "-")+".csv"), make(underWay)
	file := must(os.Create(path))
	w := bufio.NewWriter(file)
	fmt.Fprintln(w, "key,sum,h")
	for i := range records {
		key := fmt.Sprint(prefix, i)
		for j, sum := 0, importedSum(key); j < importedLength(key); j++ {
			fmt.Fprintf(w, "%s,%d,\"%s\"\n", key, sum, textOf(fmt.Sprint(key, "#", j)))
		}
	}
	check(w.Flush())
	file.Close()
	noting(func() { book.Imports[prefix] = records })
	im.Lock()
	defer im.Unlock()
	im.files = append(im.files, path)
	im.running.Go(func() {
		defer close(done)
		if records < 1e5 {
			im.halfway(path, prefix)
			nap(8 * time.Second)
		}
		for try, end := 0, time.Now().Add(3*time.Minute); time.Now().Before(end); try++ {
			limit := []time.Duration{rand.N(time.Second), rand.N(time.Second), 8 * time.Second}[min(try, 2)]
			if records > 1e5 {
				limit = 3 * time.Minute
			}
			im.away.RLock()
			out, err := admin(limit, "import", path, "--histories", "h", "--scratch", opt.dir)
			im.away.RUnlock()
			if count("import runs"); err == nil {
				return
			} else if strings.Contains(out, "forced recovery") {
				count("imports that a recovery stopped")
			}
			nap(2 * time.Second)
		}
		trouble("hang", "%s could not be imported", path)
	})
	return done
}

// halfway kills an import just after its first records have appeared, so that a disaster finds it half done.
func (im *importer) halfway(path, prefix string) {
	im.away.RLock()
	defer im.away.RUnlock()
	c, cmd := clientOf("operator"), exec.Command(opt.waybill, "import", path, "--histories", "h", "--scratch", opt.dir, "--addr", adminAddrs())
	defer c.Close()
	ctx, cancel := context.WithTimeout(context.Background(), 3*time.Second)
	defer cancel()
	for spawn(cmd); ctx.Err() == nil; nap(4 * time.Millisecond) {
		if _, err := c.Get(ctx, fmt.Sprint(prefix, rand.IntN(1500))); err == nil {
			break
		}
	}
	cmd.Process.Kill()
	if cmd.Wait() != nil && ctx.Err() == nil {
		count("imports killed halfway")
	}
}

func (im *importer) forget() {
	for _, path := range im.files {
		os.Remove(path)
	}
	im.files = nil
}

func (im *importer) finish() {
	im.running.Wait()
	for _, path := range im.files {
		out, err := admin(time.Minute, "import", path, "--histories", "h")
		if say("import again: %q", out); err != nil {
			trouble("hang", "the last import of %s: %v: %s", path, err, out)
		}
	}
}

// migrate imports a cut that was made under load into a cluster with another number of shards.
func migrate() {
	if lastCut == nil {
		cannot("no backup to migrate")
	}
	opt.shards = opt.migrate
	refound()
	if _, ok := doggedly(600*time.Millisecond, true, "import", inDir("cut.jsonl")); ok {
		exportLive("migrated", lastCut.From, lastCut.To)
	}
}

// evictPages drops the nodes' files from the page cache again and again, so that reads go to the disk.
func evictPages() {
	for range time.Tick(3 * time.Second) {
		filepath.WalkDir(opt.dir, func(path string, d fs.DirEntry, err error) error {
			if err == nil && d.Type().IsRegular() && strings.HasPrefix(path, inDir("n")) {
				if file, err := os.Open(path); err == nil {
					unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED)
					file.Close()
				}
			}
			return nil
		})
	}
}
