package store

import (
	"bytes"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/model/entry"
	"github.com/parcelwise/waybill/internal/model/operation"
	fields "github.com/parcelwise/waybill/internal/model/record"
)

// Each write sets three states to a few lengths, so it is common for one to grow by as much as another shrinks.
func TestTheIndexAddsUpPatchesOfAnySizes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var evaluator fields.Evaluator
	for range 1000 {
		var ix index
		var head []byte
		for range 3 {
			var ops []*api.Op
			for _, field := range []string{"a", "b", "c"} {
				ops = append(ops, &api.Op{Op: &api.Op_Set{Set: &api.Set{Field: field, To: strings.Repeat("x", 10*random.IntN(3))}}})
			}
			effect, err := evaluator.Evaluate(head, operation.Pack(nil, ops...), &entry.Times{}, 0)
			require.NoError(t, err)
			ix.addByKey(&entry.Write{Key: []byte("parcel"), Head: bytes.Clone(effect.Patch)}, 0)
			head = effect.ApplyTo(head)
			require.Equal(t, head, fields.Apply(nil, ix.patches["parcel"]))
		}
	}
}
