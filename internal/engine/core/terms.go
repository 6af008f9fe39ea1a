package core

import "github.com/parcelwise/waybill/internal/engine/shard"

// WitnessedTerms returns what the owners of other nodes' shards have told this node of their terms, by shard.
func (c *Core) WitnessedTerms() map[uint32]shard.TermStarts {
	all := map[uint32]shard.TermStarts{}
	for _, s := range c.slots {
		if len(s.witnessed) > 0 {
			all[s.shard] = s.witnessed
		}
	}
	return all
}
