package conformance

import (
	"testing"

	"github.com/parcelwise/waybill/api"
)

// expiredEarly plays nodes whose clocks have leapt: each write gets EXPIRED with its result, and a look-up comes too late for that.
func expiredEarly(t *testing.T, r *rig) {
	original := &api.Answer{Outcome: api.Outcome_APPLIED, Results: []*api.Result{
		{Result: &api.Result_Total{Total: 4000}}, {Result: &api.Result_Position{Position: 1}},
	}}
	r.network.decideFates(func(i item) fate {
		expired := &api.Answer{Outcome: api.Outcome_EXPIRED, Now: i.Seq}
		switch {
		case i.isClaim() || i.kind == "look" && i.Lineage == "":
			return fate{}
		case i.kind != "look":
			expired.Original = original
		}
		return fate{refusal: expired}
	})
	settings, _ := withOutbox(t)
	d := r.start(settings)
	direct := d.write(parcel, collect("once")...)
	requireApplied(t, direct, collected(1)...)
	requireApplied(t, d.do("retry", object{"id": direct.ID, "ops": collect("once")}), collected(1)...)
	requireApplied(t, d.do("cancel", object{"id": direct.ID}), collected(1)...)
	requireApplied(t, d.wait(d.put(parcel, "once")), collected(1)...)
}

// erasedState plays a restored cluster, which has an empty result for the state of a record that was erased.
func erasedState(t *testing.T, r *rig) {
	results := []*api.Result{{}, {Result: &api.Result_Total{Total: 4000}}}
	r.network.decideFates(func(i item) fate {
		if i.isClaim() || i.kind == "look" && i.Lineage == "" {
			return fate{}
		}
		return fate{refusal: &api.Answer{Outcome: api.Outcome_APPLIED, Now: i.Seq, Results: results}}
	})
	settings, _ := withOutbox(t)
	d := r.start(settings)
	ops := []object{move("state", "", "out"), add("cents", 4000)}
	requireApplied(t, d.do("cancel", object{"id": d.write(parcel, ops...).ID}), "", "4000")
	number := d.do("put", object{"key": parcel, "ops": ops, "note": ""}).Number
	requireApplied(t, d.wait(number), "", "4000")
	d.kill()
	r.network.setOnline(false)
	requireApplied(t, r.start(settings).wait(number), "", "4000")
}
