//go:build linux

package main

import (
	"math"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/client"
)

// These lines come after the end of a record, and use new keys. Each key's history is sound by itself, so only the serial order can tell.

func atMoment(x *X, from, to int64) *X {
	return &X{Via: "stream", T0: x.T0 + 1000*second + from, T1: x.T0 + 1000*second + to}
}

// joint adds an amount to a key, and another to its part's key, and is told these totals.
func joint(x *X, from, to int64, key string, amount, total int64, partKey string, partAmount, partTotal int64) *X {
	results := func(total int64) []*api.Result { return []*api.Result{{Result: &api.Result_Total{Total: total}}} }
	part := client.With(partKey, client.AddWithin("sum", partAmount, 1, math.MaxInt64))
	y := atMoment(x, from, to)
	y.Req = writeOf(&api.WriteRequest{Client: newName("doctored"), Seq: uint64(y.T0), Key: key, Ops: []*api.Op{client.Add("sum", amount)}, With: []*api.Part{part}})
	y.Resp = answered(&api.Answer{Outcome: api.Outcome_APPLIED, Now: uint64(y.T1), Results: results(total), With: []*api.PartResults{{Results: results(partTotal)}}})
	return y
}

func glimpse(x *X, from, to int64, key string, total int64) *X {
	y := atMoment(x, from, to)
	y.Req, y.Resp = recordOf(key), wrap(&api.Record{Counters: map[string]int64{"sum": total}})
	return y
}

func halfAWrite(x *X) {
	extra = []*X{joint(x, 0, 1, "k/da", 1, 1, "k/db", 1, 1), joint(x, 2, 9, "k/da", 2, 3, "k/db", 2, 3), glimpse(x, 3, 4, "k/da", 3), glimpse(x, 5, 6, "k/db", 1)}
}

func oppositeOrders(x *X) {
	extra = []*X{joint(x, 0, 9, "k/da", 1, 1, "k/db", 1, 3), joint(x, 0, 9, "k/da", 2, 3, "k/db", 2, 2)}
}

func writeSkew(x *X) {
	extra = []*X{joint(x, 0, 1, "k/da", 1, 1, "k/db", 1, 1), joint(x, 2, 9, "k/da", 2, 3, "k/db", 0, 1), joint(x, 2, 9, "k/db", 4, 5, "k/da", 0, 1)}
}
