package owner_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/base/limit"
	"github.com/parcelwise/waybill/internal/engine/owner"
)

// noCache forgets everything.
type noCache struct{}

func (noCache) Get([2]uint64) ([]byte, uint64, bool) { return nil, 0, false }
func (noCache) Set([2]uint64, []byte, uint64)        {}
func (noCache) PrefetchIndex([2]uint64)              {}
func (noCache) PrefetchEntry([2]uint64)              {}

// The store here says that it lacks every key, as it would until a checkpoint has finished.
func TestOnlyAKeyThatIsSurelyNewTakesNoLoad(t *testing.T) {
	r, seq := newRig(t), uint64(start)
	r.env.Cache, r.env.Lacks = noCache{}, func(uint32, string) bool { return true }
	r.env.Limits.Set(limit.CreatedKeys, 2)
	check := func(key string, total int64, loads int, why string) {
		t.Helper()
		seq++
		write := addOne("scanner", seq, 0)
		write.Key = key
		sent := r.send(write)
		require.Len(t, r.loads, loads, why)
		require.Equal(t, total, r.settled(sent).total(), why)
	}
	check("first", 1, 0, "the shard has had no write")
	r.owner = owner.New(r.env, 0, r.applied)
	check("first", 2, 1, "an earlier owner has made it")
	r.env.CheckpointBegins()
	check("a", 1, 1, "an earlier owner may have made it")
	r.env.CheckpointBegins()
	check("a", 2, 1, "the checkpoint that has it may not have finished")
	check("b", 1, 0, "it is new")
	check("b", 2, 1, "no checkpoint has it")
	check("c", 1, 0, "it is new")
	check("d", 1, 0, "it is new, and one too many to note")
	r.env.CheckpointBegins()
	check("d", 2, 1, "it was not noted")
	r.env.CheckpointBegins()
	check("e", 1, 0, "a finished checkpoint has all that was not noted")
}

func TestAKeyIsNotNewHoweverLongItsFirstWriteIsPending(t *testing.T) {
	for _, applied := range []bool{false, true} {
		r := newRig(t)
		r.env.Cache, r.env.Lacks = noCache{}, func(uint32, string) bool { return true }
		r.env.CheckpointBegins()
		r.env.CheckpointBegins()
		r.write(start+1, 0)
		r.env.CheckpointBegins()
		if applied {
			r.settle()
		}
		r.env.CheckpointBegins()
		require.EqualValues(t, 2, r.settled(r.write(start+2, 0)).total())
	}
}
