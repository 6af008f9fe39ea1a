package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/parcelwise/waybill/internal/base/timeout"
)

const (
	// faultTime is how long a fault lasts. A slow machine gets longer, as it may take a while to be found out.
	faultTime, slowTime = 4 * time.Second, 8 * time.Second
	// silenceTime is how long package peer takes to give up on a machine that answers nothing.
	silenceTime = timeout.Silence + timeout.LastCall + 50*time.Millisecond
)

// trigger is something that goes wrong, and is then put right.
type trigger struct {
	name string
	// play returns once the cause has ended. It tells the ideal queue what the machines can do meanwhile.
	play func(*loadRun)
	// promise bounds the waits while the fault lasts, if there is room.
	promise time.Duration
	// outage means that the promise runs from the fault's end.
	outage bool
	// loadAlone means that no node is worse off than another, so no owner may change.
	loadAlone bool
	// outlier means that one node is slow, and must give up its shards.
	outlier bool
	// wholeZone means that the cluster needs more than one node in a zone.
	wholeZone bool
}

var (
	noTrigger = trigger{name: "load alone", loadAlone: true, play: func(*loadRun) {}}

	reconnection = trigger{name: "reconnection", loadAlone: true, play: (*loadRun).reconnectAll}

	crash = trigger{name: "crash", promise: afterCrash, play: func(r *loadRun) {
		r.lose(r.anyNode(), afterCrash, r.kill)
	}}
	powerLoss = trigger{name: "silent death", promise: afterSilence, play: func(r *loadRun) {
		r.lose(r.anyNode(), afterSilence, r.unplug)
	}}
	longPause = trigger{name: "pause", promise: afterSilence, play: func(r *loadRun) {
		r.lose(r.anyNode(), afterSilence, r.freeze)
	}}
	cutOff = trigger{name: "cut", promise: afterSilence, play: func(r *loadRun) {
		r.lose(r.anyNode(), afterSilence, r.cutFromPeers)
	}}
	stalledDisk = trigger{name: "stalled disk", promise: afterSilence, play: func(r *loadRun) {
		r.lose(r.anyNode(), afterSilence, r.stallDisks)
	}}
	zoneDeath = trigger{name: "zone death", promise: afterSilence, wholeZone: true, play: func(r *loadRun) {
		r.lose(r.anyZone(), afterSilence, r.unplug)
	}}
	zoneCut = trigger{name: "zone cut", promise: afterSilence, wholeZone: true, play: func(r *loadRun) {
		r.lose(r.anyZone(), afterSilence, r.cutFromPeers)
	}}

	// The two ends of one link still have a majority each.
	slowLink = trigger{name: "slow link", play: func(r *loadRun) {
		r.slowLinks(r.machines[:2], r.capacity(0).linkBytes/4)
		r.limit(r.capacity(1).writes, afterSilence)
		r.runFor(faultTime)
		r.mended(0)
	}}
	zoneAndSlowLinks = trigger{name: "zone death and slow links", promise: afterSilence, play: func(r *loadRun) {
		zone := r.anyZone()
		left := r.capacity(len(zone))
		r.slowLinks(r.machines, left.linkBytes/2)
		r.endure(left.writes/2, afterSilence, faultTime, r.unplug(zone, faultTime))
	}}
)

func oneSlowCPU(length time.Duration) trigger {
	return trigger{name: "one slow processor", outlier: true, play: func(r *loadRun) {
		slow := r.anyNode()
		r.setSpeed(slow, 0.5)
		r.awaitEviction(slow[0], r.slowCapacity(0, len(r.machines), 0.5).writes, length)
		r.setSpeed(slow, 1)
		r.mended(0)
	}}
}

func oneSlowDisk(length time.Duration) trigger {
	return trigger{name: "one slow disk", outlier: true, play: func(r *loadRun) {
		const sync = 200 * time.Millisecond
		slow := r.anyNode()
		r.setSyncs(slow, sync)
		r.awaitEviction(slow[0], min(r.capacity(1).writes, r.syncBound(sync)), length)
		r.setSyncs(slow, 0)
		r.mended(0)
	}}
}

// allSlowCPUs leaves every machine a part of its processors.
func allSlowCPUs(speed float64) trigger {
	return trigger{name: "all processors slow", loadAlone: true, play: func(r *loadRun) {
		r.setSpeed(r.machines, speed)
		r.limit(r.slowCapacity(0, len(r.machines), speed).writes, 0)
		r.runFor(slowTime)
		r.setSpeed(r.machines, 1)
		r.mended(0)
	}}
}

func allSlowDisks(sync time.Duration) trigger {
	return trigger{name: fmt.Sprintf("all syncs take %v", sync), loadAlone: true, play: func(r *loadRun) {
		r.withSyncs(r.machines, sync, func() {
			r.limit(min(r.figures.Capacity, r.syncBound(sync)), r.ideal.service) // Even the ideal queue answers nothing for so long.
			r.runFor(slowTime)
		})
		r.mended(0)
	}}
}

// crashBesideSlowCPU leaves some shards a majority only with a slow machine in it.
func crashBesideSlowCPU(speed float64) trigger {
	return trigger{name: "crash and a slow processor", promise: afterCrash, play: func(r *loadRun) {
		slow := r.machines[len(r.machines)-1:]
		r.setSpeed(slow, speed)
		r.after(slowTime, func() { r.setSpeed(slow, 1) })
		r.endure(r.slowCapacity(1, 1, speed).writes, afterCrash, slowTime, r.kill(r.machines[:1], slowTime))
	}}
}

func outage(length time.Duration) trigger { return outageBy((*loadRun).unplug, length) }

func outageBy(how func(*loadRun, []*machine, time.Duration) time.Duration, length time.Duration) trigger {
	return trigger{name: "outage", promise: afterReturn, outage: true, play: func(r *loadRun) {
		startUp := how(r, r.machines, length)
		r.expect(0, afterCrash)
		r.runFor(length)
		r.mended(startUp)
	}}
}

func (r *loadRun) anyNode() []*machine { return []*machine{pick(r.dice, r.machines...)} }

func (r *loadRun) anyZone() []*machine { return r.zone(r.dice.IntN(zones)) }

// A harm lasts for a time, and returns how long its victims then take to start.
type harm func(victims []*machine, d time.Duration) (startUp time.Duration)

func (r *loadRun) lose(victims []*machine, grace time.Duration, how harm) {
	r.endure(r.capacity(len(victims)).writes, grace, faultTime, how(victims, faultTime))
}

func (r *loadRun) endure(capacity float64, grace, d, startUp time.Duration) {
	r.limit(capacity, grace)
	r.runFor(d)
	r.mended(startUp)
}

// limit is expect, for a capacity by which room is judged.
func (r *loadRun) limit(capacity float64, grace time.Duration) {
	r.expect(capacity, grace)
	r.figures.Left = capacity
}

// mended marks the end of the fault. Even an ideal cluster must wait for its processes to start.
func (r *loadRun) mended(startUp time.Duration) {
	r.times.undone = r.now
	r.runFor(startUp)
	grace := time.Duration(0)
	if r.ideal.capacity == 0 {
		grace = afterSilence // Every shard needs an election.
	}
	r.expect(r.figures.Capacity, grace)
}

func (r *loadRun) kill(victims []*machine, d time.Duration) time.Duration {
	for _, m := range victims {
		m.restart(killed, d)
	}
	return r.costs[costStartUp]
}

func (r *loadRun) unplug(victims []*machine, d time.Duration) time.Duration {
	for _, m := range victims {
		r.health[m.id].dark = true
		r.after(d, func() { r.health[m.id].dark = false })
		m.restart(powerCut, d)
	}
	r.fallSilent(victims, d)
	return r.costs[costStartUp]
}

// cutFromPeers leaves the victims their clients, and each other.
func (r *loadRun) cutFromPeers(victims []*machine, d time.Duration) time.Duration {
	for _, m := range victims {
		for _, other := range r.others(victims) {
			r.cut(m, other, d)
			r.cut(other, m, d)
		}
	}
	r.fallSilent(victims, d)
	return 0
}

func (r *loadRun) others(victims []*machine) []*machine {
	return slices.DeleteFunc(slices.Clone(r.machines), func(m *machine) bool { return slices.Contains(victims, m) })
}

// fallSilent is the links' watchdogs, on both sides.
func (r *loadRun) fallSilent(victims []*machine, d time.Duration) {
	if d < silenceTime {
		return
	}
	tell := func(m, gone *machine) {
		if p := m.process; p != nil {
			p.input.Silent = append(p.input.Silent, gone.id)
			p.wake()
		}
	}
	r.after(silenceTime, func() {
		for _, m := range victims {
			for _, other := range r.others(victims) {
				tell(m, other)
				tell(other, m)
			}
		}
	})
}

// freeze stops processes, whose kernels go on accepting what is sent.
func (r *loadRun) freeze(victims []*machine, d time.Duration) time.Duration {
	r.setSpeed(victims, 0)
	for _, m := range victims {
		m.process.pause(d)
	}
	r.after(d, func() { r.setSpeed(victims, 1) })
	return 0
}

func (r *loadRun) stallDisks(victims []*machine, d time.Duration) time.Duration {
	for _, m := range victims {
		m.stall(d)
	}
	return 0
}

func (r *loadRun) setSpeed(machines []*machine, speed float64) {
	for _, m := range machines {
		n := r.nodes[m.id]
		n.health.speed = speed
		n.cpu.setSpeed(speed)
		n.port.work()
	}
}

func (r *loadRun) setSyncs(machines []*machine, sync time.Duration) {
	for _, m := range machines {
		r.health[m.id].slowSync = sync
	}
}

// withSyncs is for slow disks that no majority can do without.
func (r *loadRun) withSyncs(machines []*machine, sync time.Duration, story func()) {
	r.setSyncs(machines, sync)
	r.ideal.service, r.figures.Sync = 2*sync, sync
	story()
	r.setSyncs(machines, 0)
	r.after(sync, func() { r.ideal.service = 0 }) // The last slow sync is still under way.
}

// syncBound is the most that the hub servers can send, if each write waits for two syncs.
func (r *loadRun) syncBound(sync time.Duration) float64 {
	return float64(len(r.hubs)*hubInFlight/r.scenario.hardware.weight) / (2 * sync).Seconds() / (1 + readShare) / (1 - scannerShare)
}

func (r *loadRun) slowLinks(between []*machine, rate int) {
	for _, from := range between {
		for _, to := range between {
			r.slow(from, to, rate, faultTime)
		}
	}
}

// awaitEviction holds the cluster to the given capacity while a slow node may keep its shards, and then to that of the others.
func (r *loadRun) awaitEviction(slow *machine, meanwhile float64, length time.Duration) {
	r.expect(meanwhile, 0)
	r.runFor(evictWithin)
	r.limit(r.capacity(1).writes, 0)
	for end := r.now + length - evictWithin; r.now < end; r.runFor(time.Second / 10) {
		r.figures.KeptShards = max(r.figures.KeptShards, int(slow.process.core.Stats().Owned))
	}
}

// reconnectAll breaks every connection. An ideal cluster pays for one handshake for each.
func (r *loadRun) reconnectAll() {
	var work time.Duration
	for _, c := range r.conns {
		if !c.closed && !c.severed {
			work += c.caller.handshake
			c.sever()
		}
	}
	r.expect(r.figures.Capacity/2, 0)
	r.runFor(2 * work / time.Duration(len(r.machines)))
	r.mended(0)
}
