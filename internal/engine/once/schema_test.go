package once

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/model/call"
	"github.com/parcelwise/waybill/internal/model/entry"
	"github.com/parcelwise/waybill/internal/model/operation"
	"github.com/parcelwise/waybill/internal/model/record"
)

// An operation that the switches forgot would be answered APPLIED and do nothing, or pass for another write.
func TestEveryOperationOfTheSchemaIsEvaluatedAndFingerprinted(t *testing.T) {
	seen := make(map[uint64]protoreflect.FullName)
	requireNew := func(op *api.Op, what protoreflect.FullName) {
		write := &api.Request{Request: &api.Request_Write{Write: &api.WriteRequest{Ops: []*api.Op{op}}}}
		fingerprint := call.New(write, nil).Brief().Fingerprint
		require.NotContains(t, seen, fingerprint, "%s is no part of the fingerprint", what)
		seen[fingerprint] = what
	}
	requireNew(new(api.Op), "nothing")

	kinds := new(api.Op).ProtoReflect().Descriptor().Fields()
	for i := range kinds.Len() {
		op := new(api.Op)
		body := op.ProtoReflect().Mutable(kinds.Get(i)).Message()
		requireNew(op, kinds.Get(i).FullName())
		for j := range body.Descriptor().Fields().Len() {
			field := body.Descriptor().Fields().Get(j)
			body.Set(field, someValue[field.Kind()])
			requireNew(op, field.FullName())
		}

		first := &api.Op{Op: &api.Op_Add{Add: &api.Add{Field: "first"}}}
		if effect, err := new(record.Evaluator).Evaluate(nil, operation.Pack(nil, first, op), &entry.Times{Time: 1}, 1); err == nil {
			require.Len(t, call.DecodeAnswer(effect.Answer).Results, 2, "%s is not evaluated", kinds.Get(i).FullName())
		}
	}
}

var someValue = map[protoreflect.Kind]protoreflect.Value{
	protoreflect.StringKind: protoreflect.ValueOfString("a"),
	protoreflect.Int64Kind:  protoreflect.ValueOfInt64(1),
	protoreflect.Uint64Kind: protoreflect.ValueOfUint64(1),
	protoreflect.Uint32Kind: protoreflect.ValueOfUint32(1),
}
