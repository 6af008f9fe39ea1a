package sim

import "time"

var sweptLoads = []float64{0.3, 0.45, 0.6, 0.8, 1, 1.5, 3}

// sweptTriggers draws the details of each.
func sweptTriggers(d dice) []trigger {
	return []trigger{
		noTrigger, reconnection,
		crash, powerLoss, longPause, cutOff, stalledDisk, zoneDeath, zoneCut,
		oneSlowCPU(slowTime), oneSlowDisk(slowTime), slowLink,
		allSlowCPUs(0.5), allSlowDisks(pick(d, 200*time.Millisecond, 500*time.Millisecond)),
		crashBesideSlowCPU(pick(d, 0.5, 0.33)), zoneAndSlowLinks,
		outage(d.between(time.Second, 6*time.Second)),
	}
}

// LoadScenario returns a seed's scenario. Any 119 seeds in a row have each trigger at each load.
func LoadScenario(seed uint64) Scenario {
	d := newDice(seed)
	triggers := sweptTriggers(d)
	s := Scenario{
		seed:     seed,
		trigger:  triggers[seed%uint64(len(triggers))],
		load:     sweptLoads[seed%uint64(len(sweptLoads))],
		surge:    d.between(3*time.Second, 6*time.Second),
		hardware: thinNode,
		nodes:    pick(d, 3, 3, 3, 6),
		skew:     pick(d, asMeasured, skew{costCount, 0.5}, skew{costCount, 2}),
	}
	s.throttled = seed/uint64(len(triggers)*len(sweptLoads))%2 == 1
	if d.chance(0.5) {
		s.skew = skew{cost(d.IntN(int(costCount))), pick(d, 0.5, 2)}
	}
	if s.trigger.wholeZone {
		s.nodes = 6
	}
	// A seed costs as much as it has writes, so the quicker machines get fewer seeds.
	switch roll := d.Float64(); {
	case roll < 0.02:
		s.hardware, s.nodes = eighthNode, 3
	case roll < 0.125:
		s.hardware = fleetNode
	}
	return s
}
