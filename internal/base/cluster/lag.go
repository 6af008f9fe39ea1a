package cluster

// Skip is cluster time that was jumped over, or may yet be. Ids and deadlines do not age by it. Package clock has the rules.
type Skip struct {
	// Length is in µs. The time may have been behind from Start, and the latest jump took it to End.
	Length int64 `json:"length"`
	Start  int64 `json:"start"`
	End    int64 `json:"end"`
}

// Since returns how much of the skip a deadline that was set at this time has to make up for.
func (s Skip) Since(set uint64) uint64 {
	if int64(set) < s.Start || int64(set) >= s.End {
		return 0
	}
	return uint64(s.Length)
}

// Lag is how far cluster time has been behind the truth, and how far it still may be. Both are as in clock.Saved.
type Lag struct {
	Skip   Skip `json:"skip,omitzero"`
	Behind Skip `json:"behind,omitzero"`
}
