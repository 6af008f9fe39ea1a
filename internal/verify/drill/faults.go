package drill

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

// kind is one kind of fault.
type kind struct {
	name, about string
	// takes is roughly how long it needs, recovery included.
	takes time.Duration
	needs means
	// make does the harm, waits, and undoes it.
	make func(*strike) error
}

const second = time.Second

var kinds = []*kind{
	{"kill", "kill -9 a node", 6 * second, 0, (*strike).kill},
	{"stop", "stop a node with SIGTERM", 6 * second, 0, (*strike).stop},
	{"crash-loop", "kill a node several times while it starts", 8 * second, 0, (*strike).crashLoop},
	{"rolling-restart", "stop and start each node in turn", 12 * second, 0, (*strike).rollingRestart},
	{"kill-all", "kill -9 every node at once", 8 * second, 0, (*strike).killAll},
	{"stop-all", "stop every node at once", 10 * second, 0, (*strike).stopAll},
	{"kill-round", "kill one node after another, waiting for none to be ready", 12 * second, 0, (*strike).killRound},
	{"pause", "freeze a node for 0.3 to 5 s", 6 * second, 0, (*strike).pause},
	{"zombie", "freeze an owner for 20 s, with requests queued in its sockets", 28 * second, 0, (*strike).zombie},
	{"zombie-cut", "the same, and it wakes cut off from its peers", 30 * second, needsFirewall, (*strike).zombieCut},
	{"false-death", "reject an owner's peers, so that they replace it while its lease still runs", 8 * second, needsFirewall, (*strike).falseDeath},

	{"silent-death", "kill a node, and drop all packets to and from it", 8 * second, needsFirewall, (*strike).silentDeath},
	{"cut", "cut a node off from its peers, but not from clients", 8 * second, needsFirewall, (*strike).cut},
	{"cut-out", "drop the packets that a node sends to its peers", 8 * second, needsFirewall, (*strike).cutOut},
	{"cut-in", "drop the packets that its peers send to a node", 8 * second, needsFirewall, (*strike).cutIn},
	{"cut-dial", "block the connections that a node makes, but not those made to it", 8 * second, needsFirewall, (*strike).cutDial},
	{"cut-pair", "cut two nodes off from each other only", 8 * second, needsFirewall, (*strike).cutPair},
	{"cut-round", "move a cut from node to node, about as fast as owners change", 14 * second, needsFirewall, (*strike).cutRound},
	{"catalog-down", "block every catalog port, and kill a node meanwhile", 18 * second, needsFirewall, (*strike).catalogDown},

	{"stalled-disk", "make a node's syncs hang", 8 * second, needsGate, (*strike).stalledDisk},
	{"failed-sync", "make a node's syncs fail", 8 * second, needsGate, (*strike).failedSync},
	{"full-disk", "fill a node's file system", 12 * second, needsVolume, (*strike).fullDisk},
	{"power-loss", "kill a node, and drop what it had not synced", 8 * second, needsVolume, (*strike).powerLoss},
	{"power-loss-all", "the same, on every node at once", 10 * second, needsVolume, (*strike).powerLossAll},
	{"failed-sync-all", "fail every node's syncs, then cut all power", 10 * second, needsGate | needsVolume, (*strike).failedSyncAll},
	{"empty-disk", "restart a node on an empty directory", 12 * second, 0, (*strike).emptyDisk},
	{"old-disk", "restart a node on an earlier copy of its directory", 15 * second, 0, (*strike).oldDisk},
	{"amnesia-empty", "empty a node while the only other holder of its last writes is down", 18 * second, 0, (*strike).amnesiaEmpty},
	{"amnesia-old", "the same, but with an earlier copy of its directory", 18 * second, 0, (*strike).amnesiaOld},
	{"amnesia-image", "the same, but with an earlier image of its whole disk", 22 * second, needsVolume, (*strike).amnesiaImage},
	{"truncated-disk", "restart a node with some files cut short", 12 * second, 0, (*strike).truncatedDisk},
	{"flipped-disk", "restart a node with bits flipped in some files", 12 * second, 0, (*strike).flippedDisk},

	{"storm", "many clients write to one shard, and its owner is killed", 20 * second, 0, (*strike).storm},
	{"move", "move shards, with a kill or a cut in the middle", 12 * second, 0, (*strike).move},
	{"join", "add a node, with a kill or a cut in the middle", 12 * second, 0, (*strike).join},
	{"drain", "drain and remove a node, with a kill or a cut in the middle", 25 * second, 0, (*strike).drain},
	{"destroy", "kill a node for good, and remove it", 25 * second, 0, (*strike).destroy},
}

// namedKinds are made only when named. The zone faults and migration need six nodes.
var namedKinds = []*kind{
	{"blackout", "kill -9 every node, and start them again after 15 s", 30 * second, 0, (*strike).blackout},
	{"upgrade", "with --old-program: upgrade one node at a time, go back, upgrade again, and finalize", 40 * second, 0, (*strike).upgrade},
	{"zone-kill", "kill -9 every node of a zone", 10 * second, 0, (*strike).zoneKill},
	{"zone-death", "the same, and drop all packets to and from them", 10 * second, needsFirewall, (*strike).zoneDeath},
	{"zone-cut", "cut a zone off from the others, but not from clients", 10 * second, needsFirewall, (*strike).zoneCut},
	{"migration", "move a shard with many writers to three other nodes, and back", 60 * second, 0, (*strike).migration},
	{"region-cut", "with --regions: cut a region off from the others, and from the clients", 10 * second, needsRegions, (*strike).regionCut},
	{"region-death", "the same, and kill -9 its nodes", 10 * second, needsRegions, (*strike).regionDeath},
	{"region-detour", "with --regions: make a region's routes 60 ms longer", 10 * second, needsRegions, (*strike).regionDetour},
	{"region-outage", "with --regions: cut a region off for 25 s, and wait until it has its shards again", 45 * second, needsRegions, (*strike).regionOutage},
	{"region-blackout", "the same, and it loses power", 50 * second, needsRegions | needsVolume, (*strike).regionBlackout},
	{"regions-lossy", "with --regions: lose 0.1% of the packets between them for 15 s", 15 * second, needsRegions, (*strike).regionsLossy},
	{"regions-calm", "with --regions: do no harm for as long", 15 * second, needsRegions, (*strike).regionsCalm},
	{"fleet", "a node dies for good, and others are killed, paused, emptied and rebooted with no operator", 80 * second, needsReboots, (*strike).fleetFaults},
	{"replicas", "go to 5 replicas and back, with kills or cuts in the middle", 120 * second, 0, (*strike).changeReplicas},
}

// Help lists the faults and the scenarios.
func Help() string {
	var text strings.Builder
	text.WriteString("Faults:\n")
	for _, k := range kinds {
		fmt.Fprintf(&text, "  %-16s %s\n", k.name, k.about)
	}
	text.WriteString("\nFaults that are made only when named (the zone faults and migration need six nodes):\n")
	for _, k := range namedKinds {
		fmt.Fprintf(&text, "  %-16s %s\n", k.name, k.about)
	}
	text.WriteString("\nScenarios:\n")
	for _, s := range scenarios {
		fmt.Fprintf(&text, "  %-16s %s\n", s.name, s.about)
	}
	return strings.TrimSpace(text.String())
}

func (d *drill) chooseFaults() (chosen []*kind, err error) {
	names := d.Faults
	if d.Scenario != "" {
		i := slices.IndexFunc(scenarios, func(s scenario) bool { return s.name == d.Scenario })
		if i < 0 {
			return nil, fmt.Errorf("there is no scenario %q: see --help", d.Scenario)
		}
		if d.scenario = scenarios[i]; len(names) > 0 {
			d.scenario.script = names
		}
		names = d.scenario.script
	} else if len(names) == 0 {
		return kinds, nil
	}
	all := slices.Concat(kinds, namedKinds)
	for _, name := range names {
		i := slices.IndexFunc(all, func(k *kind) bool { return k.name == name })
		if i < 0 {
			return nil, fmt.Errorf("there is no fault %q: see --help", name)
		}
		if d.Scenario == "" && all[i].takes >= d.Duration {
			return nil, fmt.Errorf("the fault %s needs a --duration of over %v", name, all[i].takes)
		}
		chosen = append(chosen, all[i])
	}
	return chosen, nil
}

// dropImpossible leaves out the faults whose means this machine lacks, and says so.
func (d *drill) dropImpossible(chosen []*kind) []*kind {
	for _, tool := range []means{needsFirewall, needsGate, needsVolume, needsReboots} {
		var names []string
		chosen = slices.DeleteFunc(slices.Clone(chosen), func(k *kind) bool {
			impossible := k.needs&tool != 0 && d.using&tool == 0
			if impossible {
				names = append(names, k.name)
			}
			return impossible
		})
		if len(names) > 0 {
			d.skipped = append(d.skipped, fmt.Sprintf("SKIPPED %s: %v", strings.Join(names, ", "), d.lacking[tool]))
			d.say("%s", d.skipped[len(d.skipped)-1])
		}
	}
	return chosen
}
