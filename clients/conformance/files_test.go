package conformance

import (
	"bytes"
	endian "encoding/binary"
	"fmt"
	"math"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
)

func filesBeside(t *testing.T, path string) []string {
	files, err := filepath.Glob(path + "*")
	require.NoError(t, err)
	return files
}

// queueOffline leaves an outbox with so many writes, and returns their events.
func queueOffline(r *rig, settings object, count int) (events []string) {
	r.network.setOnline(false)
	d := r.start(settings)
	defer d.kill()
	for n := 1; n <= count; n++ {
		events = append(events, fmt.Sprint(n))
		d.put(parcel, events[n-1])
	}
	return events
}

// outboxSecondProgram does to a running outbox all that is known to take a lock away.
func outboxSecondProgram(t *testing.T, r *rig) {
	settings, path := withOutbox(t)
	events := queueOffline(r, settings, 3)
	d := r.start(settings)
	requireLockedOut := func(name, after string) {
		_, opened := r.tryStart(object{"outbox": name})
		require.NotEmpty(t, opened.Error, "a second program was let in after %s", after)
	}
	link := filepath.Join(t.TempDir(), "link")
	require.NoError(t, os.Symlink(path, link))
	requireLockedOut(link, "taking another name")
	for _, file := range filesBeside(t, path) {
		d.do("read_file", object{"file": file})
	}
	requireLockedOut(path, "the first had read its files")
	for _, file := range filesBeside(t, path) {
		if strings.HasSuffix(file, "lock") {
			require.NoError(t, os.Remove(file))
		}
	}
	requireLockedOut(path, "the lock was removed")

	r.network.setOnline(true)
	requireApplied(t, d.wait(3), collected(3)...)
	d.do("close", object{})
	requireApplied(t, r.start(settings).wait(3), collected(3)...)
	r.requireStored(parcel, events...)
}

// outboxBehindALink goes up from a folder that it entered through a link. It also makes an outbox through a link, which a library may refuse.
func outboxBehindALink(t *testing.T, r *rig) {
	settings, path := withOutbox(t)
	queueOffline(r, settings, 1)
	inner, link := filepath.Join(filepath.Dir(path), "inner"), filepath.Join(t.TempDir(), "link")
	require.NoError(t, os.Mkdir(inner, 0o700))
	require.NoError(t, os.Symlink(inner, link))
	require.Equal(t, 2, r.start(object{"outbox": link + "/../outbox"}).put(parcel, "2"))

	r.start(object{"outbox": link + "/../new"})
	require.FileExists(t, filepath.Join(filepath.Dir(path), "new"))

	require.NoError(t, os.Symlink("link/../target", link+"-to-nothing"))
	if _, opened := r.tryStart(object{"outbox": link + "-to-nothing"}); opened.Error == "" {
		require.FileExists(t, filepath.Join(filepath.Dir(path), "target"))
	}
}

func outboxEmptied(t *testing.T, r *rig) {
	for size := range int64(2) {
		settings, path := withOutbox(t)
		queueOffline(r, settings, 1)
		for _, file := range filesBeside(t, path) {
			require.NoError(t, os.Truncate(file, size))
		}
		_, opened := r.tryStart(settings)
		require.NotEmpty(t, opened.Error, "files of %d bytes were taken for a new outbox", size)
	}
	_, opened := r.tryStart(object{"outbox": ""})
	require.NotEmpty(t, opened.Error, "an outbox without a file would lose its writes")
}

// outboxCounter turns each count of six into four, as SQLite keeps it and as text.
func outboxCounter(t *testing.T, r *rig) {
	for _, count := range [][2]string{{"writes\x06", "writes\x04"}, {"6 6 ", "4 6 "}} {
		settings, path := withOutbox(t)
		queueOffline(r, settings, 6)
		file, err := os.ReadFile(path)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(path, bytes.ReplaceAll(file, []byte(count[0]), []byte(count[1])), 0o600))
		if d, opened := r.tryStart(settings); opened.Error == "" {
			require.Equal(t, 7, d.put(parcel, "7"))
		}
	}
}

// failingDisk puts testdata/disk.c under the next lives of the program. Go's programs don't see it.
func (r *rig) failingDisk() func(path, settings string) {
	shim := filepath.Join(r.t.TempDir(), "disk.so")
	shell(r.t, ".", "cc -shared -fPIC -o "+shim+" testdata/disk.c -ldl")
	return func(path, settings string) {
		r.environment = fmt.Sprintf("LD_PRELOAD=%s DISK=%q %s", shim, filepath.Dir(path), settings)
	}
}

// syncsInACommit is one more than SQLite makes.
const syncsInACommit = 6

// outboxFailedPut fails each sync of a put in turn, alone and with all after it.
func outboxFailedPut(t *testing.T, r *rig) {
	r.network.setOnline(false)
	use := r.failingDisk()
	for nth := range 2 * syncsInACommit {
		settings, path := withOutbox(t)
		use(path, fmt.Sprintf("FAIL_FROM=%d FAIL_TO=%d", 1+nth/2, 1+nth/2+nth%2*1000))
		d := r.start(settings)
		require.NoError(t, os.WriteFile(filepath.Join(filepath.Dir(path), "armed"), nil, 0o600))
		put, _ := d.ask("put", object{"key": parcel, "ops": collect(""), "note": ""})
		require.NoError(t, os.Remove(filepath.Join(filepath.Dir(path), "armed")))
		if last := d.do("last", object{}).Number; !put.Doubt {
			require.Equal(t, put.Number, last, "%s: %s", r.environment, put.Error)
		}
		d.kill()
	}
}

// outboxUnsyncedID fails each sync of an id's commit in turn, and cuts the power at the next.
func outboxUnsyncedID(t *testing.T, r *rig) {
	use := r.failingDisk()
	var events []string
	for nth := 1; nth <= syncsInACommit; nth++ {
		settings, path := withOutbox(t)
		events = append(events, queueOffline(r, settings, 1)...)
		platter, losePower := saveFolder(t, path)
		use(path, fmt.Sprintf("FAIL_FROM=%d FAIL_TO=%[1]d PLATTER=%q", nth, platter))
		d := r.start(settings)
		require.NoError(t, os.WriteFile(filepath.Join(filepath.Dir(path), "armed"), nil, 0o600))
		r.network.setOnline(true)
		d.ask("wait", object{"number": 1})
		d.kill()

		losePower()
		r.environment = ""
		d = r.start(settings)
		requireApplied(t, d.wait(1), collected(nth)...)
		d.kill()
	}
	r.requireStored(parcel, events...)
}

// onSmallDisk starts an outbox offline, with 1,200 KiB to itself.
func onSmallDisk(t *testing.T, r *rig) (d *driver, path string) {
	settings, path := withOutbox(t)
	r.prefix = fmt.Sprintf(`unshare -rm sh -c 'mount -t tmpfs -o size=1200k none "$0" && exec "$@"' %q`, filepath.Dir(path))
	if shell(t, ".", r.prefix+" true && echo works || true") == "" {
		t.Skip("this needs a namespace with a small disk")
	}
	r.network.setOnline(false)
	return r.start(settings), path
}

// outboxRefusedPut queues more large writes than there is room for. The last must leave its room to small ones.
func outboxRefusedPut(t *testing.T, r *rig) {
	d, _ := onSmallDisk(t, r)
	large := slices.Repeat([]object{appendEvent("history", strings.Repeat("x", 60_000))}, 4)
	var put reply
	for _, ops := range [][]object{large[:2], large, large} {
		put, _ = d.ask("put", object{"key": parcel, "ops": ops, "note": ""})
	}
	require.NotEmpty(t, put.Error)
	for range 50 {
		d.put(parcel, "small")
	}
}

// outboxFullDisk queues writes until the disk takes no more. They must all go out.
func outboxFullDisk(t *testing.T, r *rig) {
	d, _ := onSmallDisk(t, r)
	var events []string
	for {
		event := fmt.Sprint(len(events), strings.Repeat(".", 1000))
		if put, _ := d.ask("put", object{"key": parcel, "ops": collect(event), "note": ""}); put.Error != "" {
			require.False(t, put.Doubt)
			break
		}
		events = append(events, event)
	}
	require.NotEmpty(t, events)
	r.network.setOnline(true)
	for n := 1; n <= len(events); n++ {
		requireApplied(t, d.wait(n), collected(n)...)
	}
	r.requireStored(parcel, events...)
}

// outboxBesideALog has another program take all that is free on the disk, whenever the outbox waits for an HTTP answer.
func outboxBesideALog(t *testing.T, r *rig) {
	d, path := onSmallDisk(t, r)
	var events []string
	for n := 1; n <= 150; n++ {
		events = append(events, fmt.Sprint(n))
		d.put(parcel, events[n-1])
	}
	goOnlineBesideALog(t, r, d, path)
	requireApplied(t, d.wait(len(events)), collected(len(events))...)
	r.requireStored(parcel, events...)
}

func goOnlineBesideALog(t *testing.T, r *rig, d *driver, path string) (fill func()) {
	log, err := os.Create(fmt.Sprintf("/proc/%d/root%s.log", d.pid, path))
	require.NoError(t, err)
	t.Cleanup(func() { _ = log.Close() })
	fill = func() { _, _ = log.Write(make([]byte, 2<<20)) } // It ends when the disk is full.
	r.network.meddleWith(math.MaxInt64, "", func(http.ResponseWriter, *http.Request) bool {
		fill()
		return false
	})
	r.network.setOnline(true)
	return fill
}

// outboxLargeBesideALog is alike, with a large write among small ones. A log that is quick enough takes all that an outbox gives up, so it may give up nothing.
func outboxLargeBesideALog(t *testing.T, r *rig) {
	d, path := onSmallDisk(t, r)
	large := strings.Repeat("x", 60_000)
	events := []string{"small", large + "1", "between", large + "2"}
	for _, event := range events {
		d.put(parcel, event)
	}
	room := func() int64 {
		info, err := os.Stat(fmt.Sprintf("/proc/%d/root%s-room", d.pid, path))
		if err != nil {
			return 0 // This library keeps it in another way.
		}
		return info.Size()
	}
	kept := room()
	fill := goOnlineBesideALog(t, r, d, path)
	for n := 1; n <= len(events); n++ {
		requireApplied(t, d.wait(n), collected(n)...)
		fill()
		d.do("forget", object{"number": n})
	}
	r.requireStored(parcel, events...)
	require.Equal(t, kept, room())
}

// outboxKeepsItsJournal leaves SQLite's journal as a kill does when a commit has just begun. Its length is the room for a large write.
func outboxKeepsItsJournal(t *testing.T, r *rig) {
	settings, path := withOutbox(t)
	r.network.setOnline(false)
	d, large := r.start(settings), strings.Repeat("x", 60_000)
	d.put(parcel, large)
	d.kill()
	if journal, err := os.ReadFile(path + "-journal"); err == nil { // Else this library keeps the room in another way.
		database, err := os.Stat(path)
		require.NoError(t, err)
		const sector, page = 512, 4096
		header := []byte("\xd9\xd5\x05\xf9\x20\xa1\x63\xd7")
		for _, field := range []uint32{0, 0, uint32(database.Size() / page), sector, page} {
			header = endian.BigEndian.AppendUint32(header, field)
		}
		copy(journal, header)
		require.NoError(t, os.WriteFile(path+"-journal", journal, 0o600))
		defer func() {
			after, err := os.Stat(path + "-journal")
			require.NoError(t, err)
			require.GreaterOrEqual(t, after.Size(), int64(len(journal)))
		}()
	}
	r.network.setOnline(true)
	requireApplied(t, r.start(settings).wait(1), collected(1)...)
	r.requireStored(parcel, large)
}

// TestOutboxesOfTheFirstRelease opens files that 1.0.0 left: the first write is forgotten, the second has its result, and two wait.
func TestOutboxesOfTheFirstRelease(t *testing.T) {
	for language := range strings.SplitSeq(*languages, ",") {
		if language == "go" {
			continue // Its outbox has such a test of its own.
		}
		t.Run(language, func(t *testing.T) {
			t.Parallel()
			_, driver := install(t, language)
			r := newRig(t, driver, patience, 1)
			settings, path := withOutbox(t)
			shell(t, ".", "cp testdata/1.0.0/"+language+".db "+path)
			d := r.start(settings)
			kept := d.wait(2)
			requireApplied(t, kept, collected(2)...)
			require.Equal(t, "stop 2", kept.Note)
			require.Equal(t, 5, d.put(parcel, "5"))
			requireApplied(t, d.wait(5), collected(3)...)
			r.requireStored(parcel, "3", "4", "5")

			// A write that has an id needs another, and then its backup must find that one, also under another name.
			r = newRig(t, driver, window, 1)
			settings, path = withOutbox(t)
			firstSeq := shell(t, ".", "cp testdata/1.0.0/"+language+".db "+path+"; /usr/bin/python3 testdata/stamp.py "+path+" "+language)
			_, restore := saveFolder(t, path)
			r.network.decideFates(func(i item) fate { return fate{lost: i.isWrite() && fmt.Sprint(i.Seq) == firstSeq} })
			for _, name := range []string{device, device, "renamed"} { // The token stays that of the id's name.
				settings["name"] = name
				d = r.start(settings)
				got := d.wait(3)
				requireApplied(t, got, collected(1)...)
				require.NotEqual(t, firstSeq, got.ID.Seq)
				d.kill()
				restore()
			}
			r.requireStored(parcel, "3")
		})
	}
}

func TestPythonForks(t *testing.T) {
	if !strings.Contains(*languages, "python") {
		t.Skip("only Python's programs fork")
	}
	t.Parallel()
	dir, _ := install(t, "python")
	r := newRig(t, "", patience, 1)
	shell(t, dir, "/usr/bin/python3 $CLIENTS/conformance/testdata/fork.py",
		"PYTHONPATH=site", "NODE="+r.network.urls()[0], "CA="+r.network.caFile, "TOKEN="+r.token)
}

func TestPythonKeepsSQLitesRules(t *testing.T) {
	if !strings.Contains(*languages, "python") {
		t.Skip("only Python can watch its own calls")
	}
	t.Parallel()
	dir, _ := install(t, "python")
	for _, rule := range []string{"fork", "journal"} {
		shell(t, dir, "/usr/bin/python3 $CLIENTS/conformance/testdata/sqlite_rules.py "+rule, "PYTHONPATH=site")
	}
}

func TestPythonWritesFromAsyncio(t *testing.T) {
	if !strings.Contains(*languages, "python") {
		t.Skip("only Python has asyncio")
	}
	t.Parallel()
	dir, _ := install(t, "python")
	r := newRig(t, "", patience, 1)
	dead := keyBeside(parcel)
	for _, program := range []string{"tasks.py", "futures.py", "full_queue.py"} {
		if program == "full_queue.py" {
			r.network.decideFates(func(i item) fate {
				if i.isWrite() && i.Key == dead {
					stuck := api.Refusal(api.Cause_NO_OWNER, "its shard is dead")
					stuck.Stuck = true
					return fate{refusal: stuck}
				}
				return fate{}
			})
		}
		shell(t, dir, "/usr/bin/python3 $CLIENTS/conformance/testdata/"+program, "DEAD="+dead, "LIVE="+keyWith(parcel),
			"PYTHONPATH=site", "NODE="+r.network.urls()[0], "CA="+r.network.caFile, "TOKEN="+r.token)
	}
}

func TestPythonTakesANameAsAHint(t *testing.T) {
	if !strings.Contains(*languages, "python") {
		t.Skip("it replaces Python's resolver")
	}
	t.Parallel()
	dir, _ := install(t, "python")
	shell(t, dir, "/usr/bin/python3 $CLIENTS/conformance/testdata/names.py", "PYTHONPATH=site")
}

func TestPythonTakesAnEnumByItsValue(t *testing.T) {
	if !strings.Contains(*languages, "python") {
		t.Skip("only Python's text can have a subclass")
	}
	t.Parallel()
	dir, _ := install(t, "python")
	r := newRig(t, "", patience, 1)
	shell(t, dir, "/usr/bin/python3 $CLIENTS/conformance/testdata/enums.py",
		"PYTHONPATH=site", "NODE="+r.network.urls()[0], "CA="+r.network.caFile, "TOKEN="+r.token)
}

func TestPythonPutIsInterrupted(t *testing.T) {
	if !strings.Contains(*languages, "python") {
		t.Skip("only Python runs a signal's handler in the midst of a call")
	}
	t.Parallel()
	dir, _ := install(t, "python")
	shell(t, dir, "/usr/bin/python3 $CLIENTS/conformance/testdata/interrupt.py", "PYTHONPATH=site")
	shell(t, dir, "mkdir again && cd again && /usr/bin/python3 $CLIENTS/conformance/testdata/reenter.py", "PYTHONPATH=../site")
}

// outboxNeedsNoMoreDisk has a backlog with long results. Its puts must have made the journal and the rows as long as its sending needs them.
func outboxNeedsNoMoreDisk(t *testing.T, r *rig) {
	settings, path := withOutbox(t)
	r.network.setOnline(false)
	d, long := r.start(settings), strings.Repeat("x", api.MaxStateSize)
	var ops []object
	for i := range 6 {
		ops = append(ops, move(fmt.Sprint(i), "", long))
	}
	const count = 400
	for n := range count {
		d.do("put", object{"key": fmt.Sprint("parcel/", n), "ops": ops, "note": ""})
	}
	sizeOf := func(name string) int64 {
		info, err := os.Stat(name)
		if err != nil {
			return 0
		}
		return info.Size()
	}
	journal, database := sizeOf(path+"-journal"), sizeOf(path)
	r.network.setOnline(true)
	for number := 1; number <= count; number++ {
		require.Equal(t, "APPLIED", d.wait(number).Outcome)
	}
	if journal > 0 { // Else this library keeps the room in another way.
		require.Equal(t, journal, sizeOf(path+"-journal"))
		require.LessOrEqual(t, sizeOf(path), database+4*4096, "only the index may take more pages")
	}
}
