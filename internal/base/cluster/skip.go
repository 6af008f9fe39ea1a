package cluster

// Skip is how far a cluster of format 4 had put off its deadlines, in µs, as its backups and the maps of its restores tell it.
// A shard from then starts its odometer so much further back. Newer ones log what they skip themselves.
type Skip struct {
	Length  int64 `json:"length"`
	Earlier struct {
		Length int64 `json:"length"`
	} `json:"earlier,omitzero"`
}

// Most returns the longest that any deadline was put off.
func (s Skip) Most() uint64 { return uint64(s.Length + s.Earlier.Length) }
