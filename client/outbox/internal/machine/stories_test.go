package machine

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/parcelwise/waybill/api"
)

// story is played on one open device and two shards. want has the results of each scan, in any copy of the file.
type story struct {
	name, about string
	play        func(w *world, d *device)
	want        string
}

// These keys are in different shards of two.
const here, there = "parcel/1", "parcel/2"

func (d *device) scan(keys ...string) {
	for _, key := range keys {
		d.waiting = append(d.waiting, waitingPut{d.newScan(key), d.now})
	}
	d.step()
}

// scanOffline leaves the writes without ids.
func (d *device) scanOffline(keys ...string) {
	d.offline = true
	d.scan(keys...)
	d.run(1100 * millisecond)
	d.offline = false
}

// scanWith puts a write with parts.
func (d *device) scanWith(key string, with ...string) {
	s := d.newScan(key)
	s.with = with
	d.put(s)
}

func (d *device) keyApartFromClaims() (key string, claims *shard) {
	if claims = d.shardOf(api.ClaimKey(d.life.machine.own.name)); claims == d.shardOf(here) {
		return there, claims
	}
	return here, claims
}

func (w *world) expect(calls string, count int) {
	w.t.Helper()
	if w.calls[calls] != count {
		w.t.Fatalf("%d calls of the kind %s, want %d", w.calls[calls], calls, count)
	}
}

// withIDs leaves a closed file whose writes have ids, of which no copy has arrived.
func withIDs(d *device, keys ...string) {
	d.intercept = func(call Call) (*Reply, bool) { return nil, call.Kind == Send }
	d.scan(keys...)
	d.run(50 * millisecond)
	d.intercept = nil
	d.close()
}

// loseAnswersWithParts puts a write with a part under a token with prefixes, and loses the answers to its first copies.
func loseAnswersWithParts(w *world, d *device, count int) {
	w.hidesParts = true
	w.intercept = func(call Call) (*Reply, bool) {
		lost := call.Kind == Send && w.calls[Send] <= count
		if lost {
			w.serve(call, w.scans)
		}
		return nil, lost
	}
	d.scanWith(here, there)
	w.drain(20 * second)
}

// hear has d send a write, whose answer tells a time that is fast by so much.
func hear(w *world, d *device, fast int64) {
	w.intercept = func(call Call) (*Reply, bool) {
		if call.Kind != Send {
			return nil, false
		}
		r := w.serve(call, []*scan{d.rows[call.Items[0].Number].scan})
		r.Now += fast
		return r, true
	}
	d.scan(here)
	w.drain(5 * second)
	w.intercept = nil
}

// greetFast has greetings tell a time that is fast by so much.
func (w *world) greetFast(fast int64) {
	w.intercept = func(call Call) (*Reply, bool) {
		r := w.serve(Call{Kind: Greet}, nil)
		r.Now += fast
		return r, call.Kind == Greet
	}
}

// loseAClaim has d queue a write offline, and returns a backup from then. The write is sent, and a recovery loses its claim.
func loseAClaim(w *world, d *device) (backup file) {
	key, claims := d.keyApartFromClaims()
	d.scanOffline(key)
	backup = d.copy()
	w.drain(5 * second)
	w.recover(claims, 0)
	return backup
}

// loseAClaimAfterHearing queues the write in the opening after the one that has heard the time.
func loseAClaimAfterHearing(w *world, d *device, fast int64) (backup file) {
	hear(w, d, fast)
	return loseAClaim(w, d.open())
}

// runFast has the shards record a write under a time that is an hour fast. A restore then drops that write, and sets the time back.
func runFast(w *world, d *device, key string) {
	cut := w.now
	w.ahead = hour
	d.scan(key)
	w.drain(5 * second)
	w.ahead = 0
	w.sleep(minute)
	w.restore(cut)
}

// sendFromAnOlderCopy queues two writes. The first goes under a fast time, and leaves its floor in the newer copy of the file.
// A restore then sets the time back, and an older copy sends both writes.
func sendFromAnOlderCopy(w *world, d *device, ahead int64) (newer file, home, claims *shard) {
	w.tables, w.maxInFlight = true, 1
	key, claims := d.open().keyApartFromClaims()
	d.scanOffline(key, key)
	older, cut := d.copy(), w.now
	for w.ahead = ahead; len(d.rows) > 1; {
		w.run(millisecond)
	}
	newer = d.copy()
	d.close()
	w.quiesce()
	w.ahead = 0
	w.sleep(minute)
	w.restore(cut)
	w.newDevice(older).open()
	w.drain(minute)
	return newer, w.shardOf(key), claims
}

var stories = []story{
	{"online", "Puts wait for a greeting, are saved with their ids, and go in one batch.", func(w *world, d *device) {
		d.scan(here, there, here)
		w.drain(second)
		w.expect(Claim, 0)
		w.expect(Send, 1)
	}, "APPLIED APPLIED APPLIED"},
	{"put-before-a-step", "A put comes between an answer and its step, and still gets its id.", func(w *world, d *device) {
		d.scan(here)
		w.run(50 * millisecond)
		d.waiting = []waitingPut{{w.newScan(here), w.now}}
		w.drain(second)
		w.expect(Claim, 0)
	}, "APPLIED APPLIED"},
	{"sleep-in-a-greeting", "A greeting's answer has outlasted a sleep. Its time is old, so a put takes no id from it.", func(w *world, d *device) {
		d.scan(here)
		w.sleep(6 * second)
		w.drain(5 * second)
		w.expect(Greet, 2)
	}, "APPLIED"},
	{"backlog", "Writes that were queued offline get their ids by claims, 16 at first.", func(w *world, d *device) {
		d.scanOffline(strings.Fields(strings.Repeat(here+" "+there+" ", 20))...)
		w.drain(5 * second)
		w.expect(Claim, 2)
	}, strings.TrimSpace(strings.Repeat("APPLIED ", 40))},
	{"full-window", "A large write raises the limit. A batch then has all of one shard's writes, and leaves the next shard to another call.", func(w *world, d *device) {
		large := w.newScan(here)
		large.size = 200_000
		d.put(large)
		w.drain(second)
		d.scan(append(strings.Fields(strings.Repeat(here+" ", batchShare+1)), there)...)
		w.expect(Send, 3)
	}, strings.TrimSpace(strings.Repeat("APPLIED ", batchShare+3))},
	{"restored-file", "A backup's claim fails, so it reads the record and gets the original results.", func(w *world, d *device) {
		d.scanOffline(here, there)
		backup := d.copy()
		w.drain(5 * second)
		w.sleep(hour)
		w.newDevice(backup).open()
	}, "APPLIED,APPLIED APPLIED,APPLIED"},
	{"old-backup", "A backup that is older than any outcome applies nothing again.", func(w *world, d *device) {
		d.scanOffline(here)
		backup := d.copy()
		w.drain(5 * second)
		w.sleep(30 * day)
		w.newDevice(backup).open()
	}, "APPLIED,EXPIRED"},
	{"two-copies", "Two copies claim at once, and the loser takes the winner's ids.", func(w *world, d *device) {
		d.scanOffline(here, here)
		w.newDevice(d.file).open()
		d.open()
	}, "APPLIED,APPLIED APPLIED,APPLIED"},
	{"never-arrived", "Ids that expired unsent are void, and their writes get new ones, in order.", func(w *world, d *device) {
		withIDs(d, here, here)
		w.sleep(hour)
		d.open()
	}, "APPLIED APPLIED"},
	{"late-copy", "A late copy of the second write arrives once the first has expired, and is refused. Both get new ids.", func(w *world, d *device) {
		d.scan(there)
		w.run(second)
		w.offline = true
		d.scan(here)
		w.run(900 * millisecond)
		d.scan(here)
		d.close()
		w.offline = false
		older, newer := d.rows[2], d.rows[3]
		w.sleep(older.Seq + w.window + w.window/15 + 500*millisecond - w.now)
		d.open()
		w.run(300 * millisecond)
		w.write((&entry{Write: newer.Write}).item(older.Seq), newer.scan)
	}, "APPLIED APPLIED APPLIED"},
	{"passed", "A person sends the second write by hand, with no `after`. The first then gets no new id.", func(w *world, d *device) {
		withIDs(d, here, here)
		w.write((&entry{Write: d.rows[2].Write}).item(0), d.rows[2].scan)
		d.open()
	}, "SUPERSEDED APPLIED"},
	{"cancelled-in-the-middle", "A person cancels the second write of three. The third does not pass the first.", func(w *world, d *device) {
		withIDs(d, here, here, here)
		d.rows[2].scan.cancelled = true
		w.cancel((&entry{Write: d.rows[2].Write}).item(0), here)
		d.open()
		w.drain(5 * second)
	}, "APPLIED CANCELLED APPLIED"},
	{"put-behind-a-broken-chain", "A write is put while a batch is on its way, whose first a person has cancelled. It is sent to be refused too, and so none waits for the window.", func(w *world, d *device) {
		w.intercept = func(call Call) (*Reply, bool) {
			if call.Kind == Send && len(w.scans) == 2 {
				d.rows[1].scan.cancelled = true
				w.cancel(call.Items[0], here)
				d.scan(here)
			}
			return nil, false
		}
		d.scan(here, here)
		w.drain(5 * second)
	}, "CANCELLED APPLIED APPLIED"},
	{"given-up-by-a-copy", "One file hears that an id never arrived. Its copy asks too late, and gives the write up. Then neither sends it.", func(w *world, d *device) {
		withIDs(d, here)
		d.open().scanOffline(here)
		backup := d.copy()
		w.sleep(hour)
		w.intercept = func(call Call) (*Reply, bool) { return nil, call.Kind == Claim }
		if w.run(5 * second); !d.rows[1].Void {
			w.t.Fatalf("the file has %v", d.rows)
		}
		d.close()
		w.intercept = nil
		w.sleep(day)
		w.newDevice(backup).open()
		w.drain(5 * second)
		d.open()
	}, "EXPIRED,EXPIRED APPLIED,APPLIED"},
	{"recovered-shard", "A recovery loses two unanswered writes. The first has left a follow-up, and the second no trace, so that gets a new id.", func(w *world, d *device) {
		withIDs(d, here)
		d.rows[1].scan.followedUp = true
		w.write((&entry{Write: d.rows[1].Write}).item(0), d.rows[1].scan)
		d.queue(w.newScan(here), Write{Stream: d.rows[1].Stream, Seq: w.now + 1, Lineage: w.lineage()})
		w.recover(w.shardOf(here), 0)
		d.open()
	}, "LOST APPLIED"},
	{"parts-hidden", "Two answers are lost, and the token hides a part's values from the look-up. One more copy gets them.", func(w *world, d *device) {
		loseAnswersWithParts(w, d, 2)
		w.expect(Send, 3)
		if w.scans[0].results[0].WithoutParts {
			w.t.Fatal("the result lacks its part's values")
		}
	}, "APPLIED"},
	{"parts-hidden-for-good", "Every answer to a write is lost. After a few more copies, it ends without its part's values.", func(w *world, d *device) {
		loseAnswersWithParts(w, d, 1000)
		w.expect(Look, maxResends+1)
	}, "APPLIED"},
	{"undone-and-passed", "A restore undoes a write, and a later opening sends the next. A backup of the file then gives the first up.", func(w *world, d *device) {
		d.scanOffline(here)
		backup, cut := d.copy(), w.now
		w.drain(5 * second)
		w.restore(cut)
		d.open().scan(here)
		w.drain(5 * second)
		w.newDevice(backup).open()
	}, "APPLIED,EXPIRED APPLIED"},
	{"farewell-spares-the-unsent", "A farewell passes over a write that still waits, and over one that another copy has queued since.", func(w *world, d *device) {
		w.shardOf(there).fullUntil = w.now + 10*second
		d.scan(there, here)
		w.run(second)
		backup := d.copy()
		d.scanOffline(there)
		d.close()
		w.restore(0)
		w.newDevice(backup).open()
		w.drain(20 * second)
		d.open()
	}, "APPLIED,APPLIED APPLIED APPLIED"},
	{"farewell-to-a-dead-shard", "A farewell whose shard is dead holds up no write, and the next opening makes it.", func(w *world, d *device) {
		key, claims := d.keyApartFromClaims()
		d.scanOffline(key)
		backup := d.copy()
		w.drain(5 * second)
		w.restore(0)
		claims.downUntil = w.now + minute
		d.open().scan(key)
		w.drain(second)
		w.sleep(minute)
		d.open().scan(key)
		w.drain(second)
		w.newDevice(backup).open()
	}, "APPLIED,EXPIRED APPLIED APPLIED"},
	{"farewell-by-the-next-opening", "As before, but the later writes have another shard, so only that farewell stops the older copy.", func(w *world, d *device) {
		key, claims := d.keyApartFromClaims()
		later := map[string]string{here: there, there: here}[key]
		d.scanOffline(key)
		backup := d.copy()
		w.drain(5 * second)
		w.restore(0)
		claims.downUntil = w.now + 6*second
		d.open().scan(later)
		w.drain(minute)
		d.open().scan(later)
		w.drain(second)
		w.newDevice(backup).open()
	}, "APPLIED,EXPIRED APPLIED APPLIED"},
	{"first-result-before-a-restore", "A file's first result comes while the device is out of touch, and is saved only after a restore. It needs a farewell all the same.", func(w *world, d *device) {
		d.scanOffline(here)
		backup := d.copy()
		for w.calls[Send] == 0 {
			w.run(millisecond)
		}
		w.sleep(minute)
		for !w.scans[0].everApplied {
			w.run(millisecond)
		}
		w.run(20 * millisecond)
		w.restore(0)
		w.drain(minute)
		d.open().scan(here)
		w.drain(minute)
		w.newDevice(backup).open()
	}, "APPLIED,EXPIRED APPLIED"},
	{"farewell-outlasts-a-restore", "The device is on while a restore runs, and its farewell's shard has no owner at first. The farewell is made once the cluster opens.", func(w *world, d *device) {
		key, claims := d.keyApartFromClaims()
		d.scanOffline(key)
		backup := d.copy()
		w.drain(5 * second)
		w.fencedFor = 8 * second
		w.restore(0)
		claims.downUntil = w.now + 5*second
		d.open().scan(key)
		w.drain(minute)
		w.run(3 * second)
		cancels := w.calls[Cancel]
		d.scan(here, there)
		w.drain(second)
		w.expect(Cancel, cancels)
		d.close()
		w.newDevice(backup).open()
	}, "APPLIED,EXPIRED APPLIED APPLIED APPLIED"},
	{"cancel-for-a-farewell", "A farewell's shard is fenced. Later writes leave at once, behind one cancel, which stops the older copy.", func(w *world, d *device) {
		key, claims := d.keyApartFromClaims()
		d.scanOffline(key)
		backup := d.copy()
		w.drain(5 * second)
		w.recover(w.shardOf(key), 0)
		w.fencedFor = minute
		w.recover(claims, 0)
		for d.open(); len(w.scans) < 3; w.drain(second) {
			d.scan(key)
		}
		w.expect(Cancel, 1)
		d.close()
		w.sleep(minute)
		w.newDevice(backup).open()
	}, "APPLIED,EXPIRED APPLIED APPLIED"},
	{"cancel-for-a-dead-shards-farewell", "A farewell's shard is dead, and the device is never opened again. The cancel stops the older copy.", func(w *world, d *device) {
		key, claims := d.keyApartFromClaims()
		d.scanOffline(key)
		backup := d.copy()
		w.drain(5 * second)
		w.restore(0)
		claims.downUntil = w.now + minute
		d.open().scan(key)
		w.drain(second)
		d.close()
		w.sleep(minute)
		w.newDevice(backup).open()
	}, "APPLIED,EXPIRED APPLIED"},
	{"cancel-misleads-a-newer-copy", "That cancel's price: an older copy makes it, and an unsent write of the newer copy takes it for a sign.", func(w *world, d *device) {
		key, claims := d.keyApartFromClaims()
		d.scanOffline(key)
		w.drain(5 * second)
		backup := d.copy()
		w.sleep(minute)
		d.scanOffline(key)
		d.close()
		w.restore(0)
		claims.downUntil = w.now + minute
		w.newDevice(backup).open().scan(key)
		w.drain(second)
		w.sleep(minute)
		d.open()
	}, "APPLIED EXPIRED APPLIED"},
	{"cancels-for-a-farewell-are-dropped", "A gateway drops that cancel. The write leaves after some tries.", func(w *world, d *device) {
		key, claims := d.keyApartFromClaims()
		d.scanOffline(key)
		w.drain(5 * second)
		w.fencedFor = hour
		w.recover(claims, 0)
		w.intercept = func(call Call) (*Reply, bool) { return nil, call.Kind == Cancel }
		d.open().scan(key)
		w.drain(minute)
		w.expect(Cancel, 5)
	}, "APPLIED APPLIED"},
	{"recovery-undone", "A recovery loses two writes, which get new ids, as does a third. A restore then brings the two back, and they take their former ids.", func(w *world, d *device) {
		withIDs(d, here, here, here)
		for _, r := range []row{d.rows[1], d.rows[2]} {
			w.write((&entry{Write: r.Write}).item(0), r.scan)
		}
		restore := w.backUp()
		w.recover(w.shardOf(here), 0)
		w.intercept = func(call Call) (*Reply, bool) { return nil, call.Kind == Send && call.Items[0].Lineage == w.lineage() }
		d.open()
		w.run(second)
		w.expect(Claim, 1)
		w.intercept = nil
		restore()
		d.open()
	}, "APPLIED APPLIED APPLIED"},
	{"cancelled", "A person cancels the second write. That shuts the first out, which gets a new id.", func(w *world, d *device) {
		withIDs(d, here, here)
		d.rows[2].scan.cancelled = true
		w.cancel((&entry{Write: d.rows[2].Write}).item(0), here)
		d.open()
	}, "APPLIED CANCELLED"},
	{"invalid", "A write that a node refuses is cancelled, and those behind it go on.", func(w *world, d *device) {
		scans := []*scan{w.newScan(here), w.newScan(here), w.newScan(here), w.newScan(there)}
		scans[1].malformed, scans[3].malformed, scans[3].size = true, true, 3<<20
		d.put(scans...)
	}, "APPLIED MALFORMED APPLIED TOO_LARGE"},
	{"garbled", "An INVALID with another checksum is silence. Nothing is cancelled.", func(w *world, d *device) {
		w.intercept = func(call Call) (*Reply, bool) {
			return &Reply{Checksum: "sent", Answers: []Answer{{Outcome: "INVALID", Cause: "MALFORMED", Checksum: "other"}}}, call.Kind == Send && w.calls[Send] < 4
		}
		d.scan(here)
		w.drain(minute)
		w.expect(Cancel, 0)
	}, "APPLIED"},
	{"swallowed", "A gateway swallows each batch that has one write. In the end that holds up only its own shard.", func(w *world, d *device) {
		poison := w.newScan(here)
		poison.poison = true
		w.maxInFlight = 2
		d.open().put(poison, w.newScan(there), w.newScan(there), w.newScan(there))
		if w.run(8 * second); len(d.rows) != 1 || d.trouble == nil {
			w.t.Fatalf("%d writes wait, and the trouble is %v", len(d.rows), d.trouble)
		}
		poison.poison = false
	}, "APPLIED APPLIED APPLIED APPLIED"},
	{"stuck-shard", "The ids of a shard with a full queue do not count, and it gets no more.", func(w *world, d *device) {
		w.maxInFlight, w.shardOf(here).fullUntil = 1, w.now+3*second
		d.open().scan(here, here, there, there)
		if w.run(2 * second); len(d.rows) != 2 || d.rows[2].Seq != 0 || d.trouble.Cause != "QUEUE_FULL" {
			w.t.Fatalf("the file has %v, and the trouble is %v", d.rows, d.trouble)
		}
	}, "APPLIED APPLIED APPLIED APPLIED"},
	{"hand-over-offline", "A backlog has a write whose part is in the shard of earlier and later writes. It keeps its place there, though that shard is slow.", func(w *world, d *device) {
		w.offline, w.shardOf(here).fullUntil = true, w.now+5*second
		d.scan(here, here)
		d.scanWith(there, here)
		d.scan(here, there)
		w.run(1100 * millisecond)
		w.offline = false
		d.open()
	}, "APPLIED APPLIED APPLIED APPLIED APPLIED"},
	{"hand-over-online", "A put gets no id while an earlier write has a part in its shard, and gets one once that write has ended.", func(w *world, d *device) {
		w.shardOf(there).fullUntil = w.now + second
		d.scanWith(there, here)
		d.scan(here)
		w.drain(5 * second)
		w.expect(Claim, 1)
		d.scan(here)
		w.drain(second)
		w.expect(Claim, 1)
	}, "APPLIED APPLIED APPLIED"},
	{"parts-with-one-home", "One owner orders the writes whose own keys are in its shard, wherever their parts are. So they go in one batch.", func(w *world, d *device) {
		d.scanWith(here, there)
		d.scanWith(here, here)
		d.scanWith(here, there)
		d.scan(here)
		w.drain(second)
		w.expect(Send, 1)
	}, "APPLIED APPLIED APPLIED APPLIED"},
	{"slow-shard", "An overloaded shard has every id. Half of the limit is left to the other shard all the same.", func(w *world, d *device) {
		w.maxInFlight = 2
		d.open()
		d.intercept = func(call Call) (*Reply, bool) {
			if call.Kind != Send || d.rows[call.Items[0].Number].Key != here {
				return nil, false
			}
			return &Reply{Answers: slices.Repeat([]Answer{{Outcome: "UNKNOWN", Cause: "OVERLOADED"}}, len(call.Items))}, true
		}
		d.scan(here, here, here)
		d.run(100 * millisecond)
		d.scan(there)
		if d.run(2 * second); len(d.rows) != 3 {
			w.t.Fatalf("the file has %v", d.rows)
		}
		d.intercept = nil
	}, "APPLIED APPLIED APPLIED APPLIED"},
	{"late-shard", "A shard with a backlog answers late, and never fails. The other shard's writes wait for none of its calls.", func(w *world, d *device) {
		w.maxInFlight, d.slowKeys = 8, []string{here}
		d.open().scan(slices.Repeat([]string{here}, 90)...)
		for range 3 {
			d.run(200 * millisecond)
			d.scan(slices.Repeat([]string{there}, 6)...)
			d.run(900 * millisecond)
			for _, r := range d.rows {
				if r.Key == there {
					w.t.Fatalf("write %d still waits", r.Number)
				}
			}
		}
		d.slowKeys = nil
	}, strings.TrimSpace(strings.Repeat("APPLIED ", 108))},
	{"late-shard-undecided", "A node says after a second that a backlog's writes are undecided. The other shard does not wait for three such calls.", func(w *world, d *device) {
		w.maxInFlight, d.slowKeys = 8, []string{here}
		d.intercept = func(call Call) (*Reply, bool) {
			undecided := slices.Repeat([]Answer{{Outcome: "UNKNOWN", Cause: "TIMED_OUT"}}, len(call.Items))
			return &Reply{Answers: undecided}, call.Kind == Send && d.rows[call.Items[0].Number].Key == here
		}
		d.open().scan(slices.Repeat([]string{here}, 65)...)
		d.run(2 * second)
		d.scan(there)
		if d.run(400 * millisecond); len(d.rows) != 65 {
			w.t.Fatalf("the file has %d writes", len(d.rows))
		}
		d.slowKeys, d.intercept = nil, nil
	}, strings.TrimSpace(strings.Repeat("APPLIED ", 66))},
	{"locked", "A part's shard is dead. The write is set aside as trouble, and its id does not count against the limit.", func(w *world, d *device) {
		w.shards = newWorld(w.t, 1, 64).shards
		w.maxInFlight, w.shardOf(there).downUntil = 1, w.now+3*second
		d.open().scanWith(here, there)
		d.scan("van/7")
		if w.run(2 * second); len(d.rows) != 1 || d.trouble.Cause != "LOCKED" {
			w.t.Fatalf("the file has %v, and the trouble is %v", d.rows, d.trouble)
		}
	}, "APPLIED APPLIED"},
	{"lost-claim-and-home", "A recovery loses a claim and its write, whose part stays in another shard. A backup finds that sign.", func(w *world, d *device) {
		w.offline = true
		d.scanWith(here, there)
		w.run(1100 * millisecond)
		w.offline = false
		backup := d.copy()
		w.drain(5 * second)
		w.recover(w.shardOf(api.ClaimKey(backup.rows[1].Stream)), 0)
		w.recover(w.shardOf(here), 0)
		w.newDevice(backup).open()
	}, "APPLIED,EXPIRED"},
	{"dead-shard", "A write gets no id while its shard is known to be dead, so the shard's recovery costs it nothing.", func(w *world, d *device) {
		w.shardOf(here).downUntil = w.now + hour
		d.scan(here, there)
		w.run(3 * second)
		w.shardOf(here).downUntil = 0
		w.recover(w.shardOf(here), w.now)
	}, "APPLIED APPLIED"},
	{"dead-claims", "A backlog waits while the shard of its claims is dead. New writes get another stream.", func(w *world, d *device) {
		key, claims := d.keyApartFromClaims()
		claims.downUntil = w.now + 8*second
		d.scanOffline(key)
		w.run(2 * second)
		if d.scan(key); d.trouble == nil || d.rows[2].Stream == d.rows[1].Stream {
			w.t.Fatalf("the file has %v, and the trouble is %v", d.rows, d.trouble)
		}
	}, "APPLIED APPLIED"},
	{"late-claim", "A claim has taken all the room, and a node holds it. A put for another shard still gets its id.", func(w *world, d *device) {
		w.maxInFlight = 1
		d.open().scanOffline(here)
		w.intercept = func(call Call) (*Reply, bool) {
			if call.Kind == Claim {
				w.roundTrip = 8 * second
			}
			return &Reply{Answers: []Answer{refusal(api.Cause_NO_OWNER)}}, call.Kind == Claim
		}
		w.run(2 * second)
		w.expect(Claim, 1)
		w.roundTrip, w.intercept = 30*millisecond, nil
		d.scan(there)
		if w.run(100 * millisecond); len(d.rows) != 1 {
			w.t.Fatalf("the file has %v", d.rows)
		}
	}, "APPLIED APPLIED"},
	{"refused-token", "No write gets an id while its token is refused, may only read, or is about to end.", func(w *world, d *device) {
		w.refuses = api.Cause_UNAUTHENTICATED
		d.scan(here)
		w.run(second)
		w.sleep(30 * day)
		w.refuses, w.readOnly = 0, true
		d.life.token(0, 0)
		d.scan(there)
		w.run(second)
		w.sleep(30 * day)
		w.readOnly = false
		d.life.token(w.now-hour, w.now+second)
		d.scan(there)
		w.run(second)
		w.refuses = api.Cause_UNAUTHENTICATED
		w.run(2 * second)
		for _, r := range d.rows {
			if r.Seq != 0 || d.trouble == nil {
				w.t.Fatalf("the file has %v, and the trouble is %v", d.rows, d.trouble)
			}
		}
		w.refuses = 0
		d.life.token(w.now, w.now+day)
		d.step()
	}, "APPLIED APPLIED APPLIED"},
	{"restored-cluster", "A restore fences the ids of the old lineage, also one from the future.", func(w *world, d *device) {
		d.queue(w.newScan(there), Write{Stream: "van/fast", Seq: w.now + 30*day, Lineage: w.lineage()})
		withIDs(d.open(), here, here)
		w.restore(0)
		d.open()
	}, "APPLIED APPLIED APPLIED"},
	{"lost-claim", "A recovery loses a claim and keeps its write. A backup finds the write's record, and does not send it again.", func(w *world, d *device) {
		key, claims := d.keyApartFromClaims()
		d.scanOffline(key)
		backup := d.copy()
		w.drain(5 * second)
		w.recover(claims, 0)
		w.newDevice(backup).open()
	}, "APPLIED,EXPIRED"},
	{"lost-claim-and-shard", "As lost-claim, but the write's own shard was recovered too, so LOST names its record.", func(w *world, d *device) {
		key, claims := d.keyApartFromClaims()
		d.scanOffline(key)
		backup := d.copy()
		w.drain(5 * second)
		w.recover(claims, 0)
		w.recover(w.shardOf(key), w.now)
		w.newDevice(backup).open()
	}, "APPLIED,EXPIRED"},
	{"lost-claim-and-write", "A recovery loses a claim and its write, whose follow-up was done. LOST names that, so a backup does not send it again.", func(w *world, d *device) {
		key, claims := d.keyApartFromClaims()
		d.scanOffline(key)
		d.rows[1].scan.followedUp = true
		backup := d.copy()
		w.drain(5 * second)
		w.recover(claims, 0)
		w.recover(w.shardOf(key), 0)
		w.newDevice(backup).open()
	}, "APPLIED,EXPIRED"},
	{"lost-claim-long-ago", "A recovery loses a claim, and the write's outcome is forgotten. A backup can't know, and says so. What it has queued since is sent.", func(w *world, d *device) {
		key, claims := d.keyApartFromClaims()
		d.scanOffline(key)
		backup := d.copy()
		w.drain(5 * second)
		w.recover(claims, 0)
		w.sleep(hour)
		w.offline = true
		restored := w.newDevice(backup).open()
		restored.scanOffline(key)
		restored.close()
		w.sleep(w.keep)
		restored.open()
	}, "APPLIED,EXPIRED APPLIED"},
	{"void-id-on-a-clock-set-back", "A backup has an id that never arrived, and the claim of the next is lost. Its clock makes its write look young, but the id shows its age.", func(w *world, d *device) {
		key, claims := d.keyApartFromClaims()
		w.intercept = func(call Call) (*Reply, bool) { return nil, call.Kind == Send || call.Kind == Claim }
		d.scan(key)
		w.run(second)
		w.sleep(2 * w.window)
		w.run(10 * second)
		backup := d.copy()
		queued := backup.rows[1]
		if !queued.Void {
			w.t.Fatal("the id is not void")
		}
		queued.Since += 2 * w.keep
		backup.rows[1], w.intercept = queued, nil
		w.drain(minute)
		w.recover(claims, 0)
		w.sleep(w.keep + hour)
		w.newDevice(backup).open()
	}, "APPLIED,EXPIRED"},
	{"lost-claim-on-a-clock-set-back", "A recovery loses a claim, and a backup is opened by a clock that makes its write look young. The stream table has a sign.", func(w *world, d *device) {
		w.tables = true
		key, claims := d.keyApartFromClaims()
		d.scanOffline(key)
		backup := d.copy()
		queued := backup.rows[1]
		queued.Since += 2 * w.keep
		backup.rows[1] = queued
		w.drain(5 * second)
		w.recover(claims, 0)
		w.sleep(w.keep + hour)
		w.newDevice(backup).open()
	}, "APPLIED,EXPIRED"},
	{"fast-time-in-the-file", "A file last heard a fast time. Its next opening is backed up and sends a write, whose claim is lost. The backup finds the write.", func(w *world, d *device) {
		backup := loseAClaimAfterHearing(w, d, hour)
		w.sleep(2 * hour)
		w.newDevice(backup).open()
	}, "APPLIED APPLIED,EXPIRED"},
	{"fast-time-in-an-old-file", "The same backup is opened once the outcome is gone. The fast time does not make its write look young.", func(w *world, d *device) {
		backup := loseAClaimAfterHearing(w, d, hour)
		w.sleep(w.keep + 2*hour)
		w.newDevice(backup).open()
	}, "APPLIED APPLIED,EXPIRED"},
	{"fast-time-in-the-opening", "The opening that has heard a fast time is backed up and sends a write, whose claim is lost. The backup finds the write.", func(w *world, d *device) {
		hear(w, d, hour)
		w.sleep(minute)
		backup := loseAClaim(w, d)
		w.sleep(2 * hour)
		w.newDevice(backup).open()
	}, "APPLIED APPLIED,EXPIRED"},
	{"fast-time-in-an-old-opening", "The same backup is opened once the outcome is gone. The fast time does not make its write look young.", func(w *world, d *device) {
		hear(w, d, hour)
		w.sleep(minute)
		backup := loseAClaim(w, d)
		w.sleep(w.keep + 2*hour)
		w.newDevice(backup).open()
	}, "APPLIED APPLIED,EXPIRED"},
	{"fast-id-in-a-backup", "A backup has an id from a fast time. The original replaces that id with a lower one, whose claim is lost. The backup finds the write.", func(w *world, d *device) {
		key, claims := d.keyApartFromClaims()
		w.greetFast(hour)
		d.scan(key)
		w.run(100 * millisecond)
		backup := d.copy()
		w.intercept = nil
		w.restore(w.now)
		w.drain(minute)
		w.recover(claims, 0)
		w.sleep(2 * hour)
		w.newDevice(backup).open()
	}, "APPLIED,EXPIRED"},
	{"floor-dropped-by-a-restore", "A restore drops a floor's record and sets the time back. The write gets a lower id, whose claim is lost. The backup finds the write.", func(w *world, d *device) {
		w.tables = true
		key, _ := d.keyApartFromClaims()
		runFast(w, d, key)
		backup := loseAClaim(w, d)
		w.sleep(2 * hour)
		w.newDevice(backup).open()
	}, "APPLIED APPLIED,EXPIRED"},
	{"floor-that-an-older-copy-lacks", "A write gets an id below its floor from an older copy of the file, which shows the owner no such floor. The newer copy finds the write.", func(w *world, d *device) {
		newer, _, claims := sendFromAnOlderCopy(w, d, hour)
		w.recover(claims, 0)
		w.sleep(2 * hour)
		w.newDevice(newer).open()
	}, "APPLIED,APPLIED APPLIED,EXPIRED"},
	{"floor-passed-before-a-recovery", "The same, but the write's own shard is recovered too, once the right time has passed the floor.", func(w *world, d *device) {
		newer, home, claims := sendFromAnOlderCopy(w, d, hour)
		w.sleep(2 * hour)
		w.recover(claims, 0)
		w.recover(home, w.now)
		w.newDevice(newer).open()
	}, "APPLIED,APPLIED APPLIED,EXPIRED"},
	{"floor-two-restores-ago", "The same, but a second restore follows the loss of the claim.", func(w *world, d *device) {
		newer, _, claims := sendFromAnOlderCopy(w, d, hour)
		w.recover(claims, 0)
		w.sleep(2 * hour)
		w.restore(w.now)
		w.newDevice(newer).open()
	}, "APPLIED,APPLIED APPLIED,EXPIRED"},
	{"floor-above-a-follow-up", "A recovery loses a write below its floor and its claim, but keeps its follow-up. The backup finds that.", func(w *world, d *device) {
		w.tables = true
		key, _ := d.keyApartFromClaims()
		runFast(w, d, key)
		backup := loseAClaim(w, d)
		w.scans[1].followedUp = true
		w.sleep(2 * hour)
		w.recover(w.shardOf(key), 0)
		w.newDevice(backup).open()
	}, "APPLIED APPLIED,EXPIRED"},
	{"floor-above-a-fold", "A write below its floor has lost its claim, and the stream table has folded its stream. The backup takes the fold for a sign.", func(w *world, d *device) {
		w.tables, w.keep = true, 20*minute
		key, _ := d.keyApartFromClaims()
		runFast(w, d, key)
		backup := loseAClaim(w, d)
		w.folded = w.now
		w.sleep(2 * hour)
		w.newDevice(backup).open()
	}, "APPLIED APPLIED,EXPIRED"},
	{"heard-above-a-fold", "The same for a write without a floor, which looks young by an id that another shard recorded under the fast time.", func(w *world, d *device) {
		w.tables, w.keep = true, 20*minute
		key, _ := d.keyApartFromClaims()
		runFast(w, d, map[string]string{here: there, there: here}[key])
		backup := loseAClaim(w, d)
		w.folded = w.now
		w.sleep(2 * hour)
		w.newDevice(backup).open()
	}, "APPLIED APPLIED,EXPIRED"},
	{"floors-dropped-at-the-right-time", "A restore drops one floor, and two recoveries drop another. The stream's earlier records are no sign.", func(w *world, d *device) {
		w.tables = true
		key, claims := d.keyApartFromClaims()
		for _, drop := range []func(int64){w.restore, func(cut int64) { w.recover(w.shardOf(key), cut) }} {
			d.scan(key)
			w.drain(minute)
			w.sleep(minute)
			cut := w.now
			d.scan(key)
			w.drain(minute)
			w.sleep(minute)
			d.scanOffline(key)
			drop(cut)
			w.sleep(minute)
			w.recover(claims, 0)
			w.drain(minute)
		}
	}, "APPLIED APPLIED APPLIED APPLIED APPLIED APPLIED"},
	{"floor-lowered", "A backlog is half sent below its floor when a recovery loses its claim. The writes that were sent are no sign of the others.", func(w *world, d *device) {
		w.tables, w.maxInFlight = true, 1
		key, claims := d.open().keyApartFromClaims()
		runFast(w, d, key)
		d.scanOffline(key, key, key)
		for len(d.rows) > 2 {
			w.run(millisecond)
		}
		w.quiesce()
		w.recover(claims, 0)
	}, "APPLIED APPLIED APPLIED APPLIED"},
	{"void-id-just-ahead", "A restore sets the time back by 80 s. A write's next id is above the void one behind it, which a shard could soon take again.", func(w *world, d *device) {
		w.ahead = 80 * second
		withIDs(d, here, here, here)
		w.ahead, w.maxInFlight = 0, 1
		w.restore(w.now)
		d.open().drain(minute)
	}, "APPLIED APPLIED APPLIED"},
	{"time-passes-an-id-again", "A shard records an id from a fast time. A put at the very moment that this time comes does not get the same id.", func(w *world, d *device) {
		again := w.now + 50*second
		w.greetFast(50 * second)
		d.scan(here)
		w.drain(second)
		w.intercept = nil
		w.sleep(again - w.now)
		d.scan(here)
	}, "APPLIED APPLIED"},
	{"fast-floors-dropped", "A restore sets the time back below a recorded id. Once the opening has heard of that, the id is no floor for its writes.", func(w *world, d *device) {
		runFast(w, d, here)
		d.scan(there)
		w.drain(5 * second)
		w.sleep(minute)
		d.scanOffline(here)
		if floor := d.rows[3].Floor; floor > w.now {
			w.t.Fatalf("the floor is %d s ahead", (floor-w.now)/second)
		}
	}, "APPLIED APPLIED APPLIED"},
	{"backlog-behind-its-own-writes", "An opening sends writes, and queues more offline. After a recovery, the records of the earlier ones are no sign.", func(w *world, d *device) {
		d.scan(here, there)
		w.drain(5 * second)
		w.sleep(minute)
		d.scanOffline(here, there)
		for _, s := range w.shards {
			w.recover(s, w.now)
		}
		d.open()
	}, "APPLIED APPLIED APPLIED APPLIED"},
	{"young-by-another-shard", "A write looks old by its clock, and its shard has nothing of its stream. An id that another shard has just recorded shows its age.", func(w *world, d *device) {
		d.scan(there)
		w.drain(5 * second)
		w.sleep(minute)
		d.scanOffline(here)
		queued := d.rows[2]
		queued.Since -= 30 * day
		d.rows[2] = queued
		for _, s := range w.shards {
			w.recover(s, w.now)
		}
		d.open()
	}, "APPLIED APPLIED"},
	{"folded-stream-on-a-clock-set-back", "A backup's claim is lost, its stream is folded, and its clock makes its write look young. A second search has a sign.", func(w *world, d *device) {
		backup := loseAClaimAfterHearing(w, d, 0)
		queued := backup.rows[2]
		queued.Since += 2 * w.keep
		backup.rows[2] = queued
		w.tables, w.folded = true, w.now
		w.sleep(w.keep + hour)
		w.newDevice(backup).open()
	}, "APPLIED APPLIED,EXPIRED"},
	{"clock-behind-after-a-recovery", "A write is queued offline by a clock that is a month behind. The stream table has no sign of it, so the write is sent.", func(w *world, d *device) {
		w.tables = true
		for _, s := range w.shards {
			w.recover(s, 0)
		}
		w.sleep(hour)
		d.scan(here)
		w.drain(5 * second)
		w.sleep(2 * w.keep)
		w.offline = true
		d.open().scanOffline(here)
		queued := d.rows[2]
		queued.Since -= 30 * day
		d.rows[2] = queued
		d.open()
	}, "APPLIED APPLIED"},
	{"away-for-long-with-ids", "Ids are saved and never leave, and the device is away for a month. The stream tables show that, so the writes get new ids.", func(w *world, d *device) {
		w.tables = true
		withIDs(d, here, here, there)
		w.sleep(30 * day)
		d.open()
	}, "APPLIED APPLIED APPLIED"},
	{"offline-for-long", "Writes wait for longer than outcomes are kept, past a restore and a recovery of another shard than their claims'. They are sent.", func(w *world, d *device) {
		key, _ := d.keyApartFromClaims()
		d.scanOffline(key)
		d.close()
		w.sleep(hour)
		w.restore(0)
		w.recover(w.shardOf(key), 0)
		w.sleep(30 * day)
		d.open()
	}, "APPLIED"},
	{"queued-after-a-recovery", "A new file has never heard a node. Its write is younger than any recovery, and is sent however long it has waited.", func(w *world, d *device) {
		_, claims := d.keyApartFromClaims()
		w.recover(claims, 0)
		w.sleep(minute)
		d.scanOffline(here)
		d.close()
		w.sleep(30 * day)
		d.open()
	}, "APPLIED"},
	{"sent-too-long-ago", "1.1.0 has sent a write since the file was saved, and its outcome is forgotten. Its event is found, also after an opening while offline.", func(w *world, d *device) {
		sent := w.newScan(here)
		d.queue(sent, Write{Stream: "van/a", Release: Release11})
		w.write(Item{Client: "van/a", Seq: w.now + second}, sent)
		w.sleep(w.keep + minute)
		w.offline = true
		d.open().scanOffline(here)
		d.open()
	}, "EXPIRED APPLIED"},
	{"lain-for-long", "A sound file of 1.1.0 is older than all outcomes. What its first write leaves is no sign of the second, also after a restart.", func(w *world, d *device) {
		d.queue(w.newScan(here), Write{Stream: "van/a", Release: Release11})
		d.queue(w.newScan(here), Write{Stream: "van/b", Release: Release11})
		d.queue(w.newScan(there), Write{Stream: "van/c", Release: Release11})
		w.scans[2].malformed = true
		w.sleep(w.keep + day)
		w.shardOf(here).fullUntil = w.now + minute
		d.open()
		w.run(5 * second)
		d.open()
	}, "APPLIED APPLIED MALFORMED"},
	{"lain-through-a-recovery", "Sound files of older libraries are older than all outcomes, and than a recovery of every shard. That is no sign.", func(w *world, d *device) {
		d.queue(w.newScan(here), Write{Release: Release10})
		d.queue(w.newScan(here), Write{Stream: "van/a", Release: Release11})
		w.sleep(hour)
		for _, s := range w.shards {
			w.recover(s, 0)
		}
		w.sleep(w.keep + day)
		d.open()
	}, "APPLIED APPLIED"},
	{"clock-set-back-after-a-recovery", "A new file queues a write long after a recovery, and then the device's clock goes back. That does not make the write old.", func(w *world, d *device) {
		_, claims := d.keyApartFromClaims()
		d.close()
		w.recover(claims, 0)
		w.sleep(30 * day)
		d.queue(w.newScan(here), Write{Stream: w.lives[0].machine.own.name, Since: w.now + skew + 365*day})
		d.open()
	}, "APPLIED"},
	{"format-5-through-a-recovery", "A sound file's write has neither an age nor a floor. It is sent, though it has lain through a recovery and for longer than outcomes are kept.", func(w *world, d *device) {
		_, claims := d.keyApartFromClaims()
		d.close()
		d.queue(w.newScan(here), Write{Stream: w.lives[0].machine.own.name})
		w.sleep(hour)
		w.recover(claims, 0)
		w.sleep(w.keep + day)
		d.open()
	}, "APPLIED"},
	{"own-cancel-forgotten", "A device dies once it has cancelled an invalid write, and returns after the window. That write is still invalid, and a person's cancel still a cancel.", func(w *world, d *device) {
		withIDs(d, here, there)
		w.scans[0].malformed, w.scans[1].cancelled = true, true
		for _, queued := range []row{d.rows[1], d.rows[2]} {
			w.cancel(Item{Client: queued.Stream, Seq: queued.Seq, Lineage: queued.Lineage}, queued.Key)
		}
		w.sleep(hour)
		d.open()
	}, "MALFORMED CANCELLED"},
	{"renewed-by-a-copy", "A copy gives the first of three expired ids a new one. The other file takes that, and renews the rest.", func(w *world, d *device) {
		withIDs(d, here, here, here)
		w.sleep(hour)
		older := w.newDevice(d.file)
		delete(older.rows, 2)
		delete(older.rows, 3)
		older.open()
		w.drain(5 * second)
		d.open()
	}, "APPLIED,APPLIED APPLIED APPLIED"},
	{"behind-a-renewed-write", "The file has the first write's new id, and the old ones of two more. That write's record is no sign of theirs.", func(w *world, d *device) {
		seq := w.now - hour
		for _, id := range []int64{w.now - second, seq + 1, seq + 2} {
			d.queue(w.newScan(here), Write{Stream: "van/a", Seq: id, Lineage: w.lineage()})
		}
		d.open()
	}, "APPLIED APPLIED APPLIED"},
	{"superseded-unexplained", "After a recovery, ids are superseded by a record that neither the file nor the claims have. Nobody knows what became of their writes.", func(w *world, d *device) {
		withIDs(d, here, here)
		w.shardOf(here).add(record{client: d.rows[1].Stream, seq: w.now + second, answer: Answer{Outcome: "APPLIED"}})
		w.recover(w.shardOf(there), 0)
		d.open()
	}, "EXPIRED EXPIRED"},
	{"superseded-by-a-refusal", "A person cancels an id that this older file lacks. No claim was lost, so the write that it shut out gets a new id.", func(w *world, d *device) {
		withIDs(d, here)
		w.cancel(Item{Client: d.rows[1].Stream, Seq: w.now}, here)
		d.open()
	}, "APPLIED"},
	{"forgotten-id-renewed", "The file's id is forgotten, but the record lists a later one, which has the result.", func(w *world, d *device) {
		withIDs(d, here)
		w.sleep(day - hour)
		w.newDevice(d.file).open()
		w.drain(5 * second)
		w.sleep(2 * hour)
		d.open()
	}, "APPLIED,APPLIED"},
	{"superseded-before-a-lost-write", "The second write may have applied, and the third was cancelled. So the first gets no new id.", func(w *world, d *device) {
		withIDs(d, here, here, here)
		d.rows[3].scan.cancelled = true
		w.shardOf(here).add(record{client: d.rows[2].Stream, seq: d.rows[2].Seq, answer: refusal(api.Cause_LOST)})
		w.cancel((&entry{Write: d.rows[3].Write}).item(0), here)
		d.open()
	}, "EXPIRED LOST CANCELLED"},
	{"invalid-copy", "A stricter node refuses a copy of a write that has applied. The cancel finds its result.", func(w *world, d *device) {
		withIDs(d, here)
		w.write((&entry{Write: d.rows[1].Write}).item(0), d.rows[1].scan)
		d.rows[1].scan.malformed = true
		d.open()
	}, "APPLIED"},
	{"out-of-scope", "The token has become narrower. One write that it does not cover has applied, and another has not. Neither holds up the next.", func(w *world, d *device) {
		withIDs(d, here, here, here)
		w.write((&entry{Write: d.rows[1].Write}).item(0), d.rows[1].scan)
		d.rows[1].scan.outOfScope, d.rows[2].scan.outOfScope = true, true
		d.open()
	}, "APPLIED FORBIDDEN APPLIED"},
	{"out-of-scope-twice", "The first and third writes are refused, and the first's cancel fails the second. The fourth is sent behind the third's cancel, and so none waits for the window.", func(w *world, d *device) {
		withIDs(d, here, here, here, here)
		d.rows[1].scan.outOfScope, d.rows[3].scan.outOfScope = true, true
		w.holdWaitingWrites(func(item Item) bool { return item.Number == 2 })
		d.open()
		w.drain(5 * second)
	}, "FORBIDDEN APPLIED FORBIDDEN APPLIED"},
	{"out-of-scope-cancel", "A cancel that is refused as out of scope says nothing of its write.", func(w *world, d *device) {
		withIDs(d, here)
		w.write((&entry{Write: d.rows[1].Write}).item(0), d.rows[1].scan)
		d.rows[1].scan.outOfScope = true
		w.intercept = func(call Call) (*Reply, bool) {
			refusal := Answer{Outcome: "INVALID", Cause: "FORBIDDEN", OutOfScope: true, Checksum: "sent"}
			return &Reply{Checksum: "sent", Answers: []Answer{refusal}}, call.Kind == Cancel && w.calls[Cancel] < 3
		}
		d.open()
	}, "APPLIED"},
	{"out-of-scope-dead-id", "An id is dead when its write is refused as out of scope. Only a claim can show that no copy of the file has given it another.", func(w *world, d *device) {
		withIDs(d, here)
		d.rows[1].scan.outOfScope = true
		w.intercept = func(call Call) (*Reply, bool) {
			return &Reply{Answers: []Answer{refusal(api.Cause_NEVER_ARRIVED)}}, call.Kind == Cancel && w.calls[Cancel] < 2
		}
		claims := w.calls[Claim]
		d.open()
		w.drain(minute)
		w.expect(Claim, claims+1)
	}, "FORBIDDEN"},
	{"ids-expire-together", "A put gets no id beside one that is over half the grace old, of another lineage, or behind a write that has none.", func(w *world, d *device) {
		w.window = minute
		d.scan(there)
		w.run(second)
		putBeside := func(meanwhile func()) {
			w.roundTrip = 6 * second
			d.scan(here)
			w.roundTrip = 30 * millisecond
			meanwhile()
			d.scan(here, here)
			if d.rows[d.last-2].Seq == 0 || d.rows[d.last-1].Seq != 0 || d.rows[d.last].Seq != 0 {
				w.t.Fatalf("the file has %v", d.rows)
			}
			w.drain(minute)
		}
		putBeside(func() { w.run(2500 * millisecond) })
		putBeside(func() {
			w.recover(w.shardOf(there), w.now)
			d.life.token(0, 0)
			d.step()
			w.run(100 * millisecond)
		})
	}, strings.TrimSpace(strings.Repeat("APPLIED ", 7))},
	{"no-id-past-a-waiting-write", "The limit leaves a write without an id. The next to its shard gets none, though there is room again.", func(w *world, d *device) {
		w.maxInFlight = 2
		d.open().scan(there)
		w.run(second)
		w.roundTrip = 3 * second
		d.scan(here)
		w.roundTrip = 30 * millisecond
		w.intercept = func(call Call) (*Reply, bool) {
			return &Reply{Refusal: new(refusal(api.Cause_OVERLOADED))}, call.Kind == Claim || call.Kind == Read
		}
		d.scan(there, here)
		w.run(100 * millisecond)
		d.scan(here)
		w.run(second)
		w.intercept = nil
	}, "APPLIED APPLIED APPLIED APPLIED APPLIED"},
	{"behind-a-fenced-id", "A fence by time shuts the first id out. The second is only looked up, so that it does not pass.", func(w *world, d *device) {
		w.window, w.restoredAt = 3*second, w.now
		d.queue(w.newScan(here), Write{Stream: "van/a", Seq: w.now - 1})
		d.queue(w.newScan(here), Write{Stream: "van/a", Seq: w.now + 1})
		w.intercept = func(call Call) (*Reply, bool) {
			return &Reply{Answers: []Answer{refusal(api.Cause_NEVER_ARRIVED), refusal(api.Cause_OVERLOADED)}}, call.Kind == Send && w.calls[Send] == 1
		}
		d.open()
		w.run(2 * second)
		w.expect(Send, 1)
	}, "APPLIED APPLIED"},
	{"many-claims", "Once a stream has 1,000 claims, new writes get another.", func(w *world, d *device) {
		stream := d.life.machine.own.name
		w.intercept = func(call Call) (*Reply, bool) {
			if call.Kind == Claim && w.calls[Claim] == 1 {
				return nil, true
			}
			return &Reply{Events: make([]string, maxClaims)}, call.Kind == Read
		}
		d.scanOffline(here)
		w.drain(5 * second)
		if d.scan(here); d.rows[d.last].Stream == stream {
			w.t.Fatal("the stream goes on")
		}
	}, "APPLIED APPLIED"},
	{"failed-commit-of-a-read", "A commit fails as a read is to leave. The next step has the read again.", func(w *world, d *device) {
		w.intercept = func(call Call) (*Reply, bool) {
			if call.Kind == Claim && w.calls[Claim] == 1 {
				w.diskErrors, d.waiting = 100, []waitingPut{{w.newScan(there), 0}}
				w.after(w.roundTrip, func() { w.diskErrors = 0 })
			}
			return &Reply{Answers: []Answer{refusal(api.Cause_TIMED_OUT)}}, call.Kind == Claim && w.calls[Claim] == 1
		}
		d.scanOffline(here)
		w.drain(5 * second)
		w.expect(Read, 1)
	}, "APPLIED "},
	{"older-libraries", "Writes of 1.0.0 and 1.1.0: unsent, with an id, with a noted cancel, and sent since the file was saved.", func(w *world, d *device) {
		seq, done := w.now-hour, Answer{Outcome: "APPLIED"}
		d.queue(w.newScan(here), Write{Stream: "van/derived", Client: "van/1.0.0", Seq: seq})
		w.shardOf(here).add(record{client: "van/1.0.0", seq: seq + 5, answer: done})
		d.queue(w.newScan(here), Write{})
		d.queue(w.newScan(there), Write{Stream: "van/a", Seq: seq, Floor: seq + 1})
		w.shardOf(there).add(record{client: "van/a", seq: seq + 1, answer: refusal(api.Cause_CANCELLED)})
		d.queue(w.newScan(there), Write{Stream: "van/b"})
		d.queue(w.newScan(there), Write{Stream: "van/c"})
		w.shardOf(there).add(record{client: "van/c", seq: seq, answer: done})
		d.queue(w.newScan(there), Write{Stream: "van/d", Seq: seq - hour})
		w.shardOf(there).add(record{client: "van/d", seq: seq, answer: done})
		d.open()
	}, "APPLIED APPLIED APPLIED APPLIED EXPIRED EXPIRED"},
	{"half-sent-backlog-of-1.3.0", "1.3.0 has sent a backlog's first write, and has left no floor beside the ids of the others. After a recovery its record is no sign of them.", func(w *world, d *device) {
		w.shardOf(here).add(record{client: "van/a", seq: w.now, answer: Answer{Outcome: "APPLIED"}})
		for _, seq := range []int64{w.now + 1, w.now + 2, 0} {
			d.queue(w.newScan(here), Write{Stream: "van/a", Seq: seq, Lineage: w.lineage(), Since: w.now + skew})
		}
		w.sleep(hour)
		w.recover(w.shardOf(there), w.now)
		d.open()
	}, "APPLIED APPLIED APPLIED"},
	{"sent-long-ago", "1.1.0 has sent a write since the file was saved, and its outcome is about to be forgotten. It is found all the same.", func(w *world, d *device) {
		sent := w.newScan(here)
		d.queue(sent, Write{Stream: "van/a", Release: Release11})
		d.queue(w.newScan(here), Write{Stream: "van/b", Release: Release11})
		w.write(Item{Client: "van/a", Seq: w.now}, sent)
		w.sleep(w.keep - minute)
		d.open()
	}, "EXPIRED APPLIED"},
	{"lost-own-claim", "A recovery loses the claim that the outbox knows last. It reads the record from the start, past events that are no claims.", func(w *world, d *device) {
		stream := d.life.machine.own.name
		d.scanOffline(here)
		w.drain(5 * second)
		claims := w.shardOf(api.ClaimKey(stream))
		w.recover(claims, 0)
		for _, event := range []string{"a", "b x c0r0 2", "c 1800000000000000 c0r0 2-5000", "d 1800000000000000 c0r0 2,+3"} {
			claims.add(record{stream: stream, event: event})
		}
		w.sleep(minute)
		d.scanOffline(here, there)
	}, "APPLIED APPLIED APPLIED"},
	{"other-shards", "The addresses lead to a new cluster with more shards, while a batch is under way.", func(w *world, d *device) {
		w.intercept = func(call Call) (*Reply, bool) {
			if call.Kind == Send && w.calls[Send] == 1 {
				w.roundTrip = 20 * second
			}
			return nil, call.Kind == Send && w.calls[Send] == 1
		}
		d.scan(here, here)
		w.run(second)
		w.roundTrip, w.shards = 30*millisecond, newWorld(w.t, 1, 5).shards
		w.restore(0)
		w.run(5 * second)
		d.scan(there)
		w.run(10 * second)
	}, "APPLIED APPLIED APPLIED"},
	{"failed-commit", "A commit fails. Its put is dropped, and its result is saved by the next.", func(w *world, d *device) {
		d.scan(here)
		w.run(50 * millisecond)
		w.diskErrors = 100
		d.scan(here)
		w.run(50 * millisecond)
		w.diskErrors = 0
		d.scan(here)
	}, "APPLIED  APPLIED"},
}

func TestStories(t *testing.T) {
	if api.ShardOf(here, 2) == api.ShardOf(there, 2) {
		t.Fatal("the keys share a shard")
	}
	for _, s := range stories {
		t.Run(s.name, func(t *testing.T) {
			w := newWorld(t, 1, 2)
			s.play(w, w.newDevice(file{}).open())
			w.drain(hour)
			w.check()
			var got []string
			for _, scan := range w.scans {
				var results []string
				for _, a := range scan.results {
					results = append(results, cmp.Or(a.Cause, a.Outcome))
				}
				got = append(got, strings.Join(results, ","))
			}
			if strings.Join(got, " ") != s.want {
				t.Fatalf("the results are %q, want %q", got, s.want)
			}
			w.lives[0].opening.About = s.about
			saveTranscript(t, s.name, w.lives)
		})
	}
}

func TestABacklogTakesFewRoundTrips(t *testing.T) {
	for _, shards := range []int{1, 64, 2048} {
		w := newWorld(t, 1, shards)
		w.roundTrip, w.offline = 150*millisecond, true
		d := w.newDevice(file{}).open()
		for i := range 2000 {
			d.scan(fmt.Sprint("parcel/", i))
		}
		w.run(second)
		w.offline = false
		d.open()
		took := w.drain(4500 * millisecond)
		t.Logf("%d shards: %d ms, %v", shards, took/millisecond, w.calls)
		w.check()
	}
}

func TestAStreamOfPutsSoonNeedsNoClaims(t *testing.T) {
	for _, keys := range []int{1, 5000} {
		w := newWorld(t, 1, 64)
		d := w.newDevice(file{}).open()
		for i := range 6000 {
			if i == 3000 {
				t.Log(w.calls)
				clear(w.calls)
			}
			d.scan(fmt.Sprint("parcel/", i%keys))
			w.run(second / 3000)
		}
		w.drain(100 * millisecond)
		w.expect(Claim, 0)
		w.check()
	}
}

// Each caller puts again once its last put has returned. As in a busy driver, puts come between an answer and its step.
func TestManyCallersSoonNeedNoClaims(t *testing.T) {
	w := newWorld(t, 1, 64)
	d := w.newDevice(file{}).open()
	for round := range 200 {
		if round == 50 {
			clear(w.calls)
		}
		d.step()
		for len(d.waiting) < 64 {
			d.waiting = append(d.waiting, waitingPut{w.newScan(fmt.Sprint("parcel/", len(w.scans))), w.now})
		}
		w.run(20 * millisecond)
	}
	w.drain(second)
	w.expect(Claim, 0)
	w.check()
}

func TestBatchesGetThroughASlowLink(t *testing.T) {
	w := newWorld(t, 1, 64)
	w.bytesPerSecond = 5000
	d := w.newDevice(file{}).open()
	var bytes int64
	for i := range 600 {
		s := w.newScan(fmt.Sprint("parcel/", i))
		if i%200 == 199 {
			s.size = 256 << 10
		}
		d.put(s)
		bytes += s.size + 100
	}
	w.drain(bytes * second / w.bytesPerSecond * 5 / 4)
	w.expect(Cancel, 0)
	w.check()
}

func TestReopeningKeepsTheBoundOnIDs(t *testing.T) {
	w := newWorld(t, 1, 2)
	w.maxInFlight = 1
	d := w.newDevice(file{})
	d.queue(w.newScan(here), Write{Stream: "van/a", Lineage: w.lineage()})
	d.queue(w.newScan(there), Write{Stream: "van/a", Lineage: w.lineage(), Seq: w.now})
	w.intercept = func(call Call) (*Reply, bool) {
		return &Reply{Refusal: new(refusal(api.Cause_OVERLOADED))}, call.Kind == Send
	}
	d.open()
	w.run(minute)
	w.expect(Claim, 0)
}
