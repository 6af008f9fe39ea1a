package cluster

// Jump is cluster time that was jumped over, or may yet be. Ids and deadlines do not age by it. Package clock has the rules.
type Jump struct {
	// Length is in µs. The time may have been behind from Start, and the jump took it to End.
	Length int64 `json:"length"`
	Start  int64 `json:"start"`
	End    int64 `json:"end"`
	// Undated is the part of Length by which the time may have been behind before Start too, as most wall clocks may have been wrong.
	Undated int64 `json:"undated,omitempty"`
}

func (j Jump) since(set int64) int64 {
	switch {
	case set == 0 || set >= j.End:
		return 0
	case set < j.Start:
		return j.Undated
	}
	return j.Length
}

// Skip is all the jumps so far, as two. No outcome needs the earlier ones any more, but records may last for years.
type Skip struct {
	Jump
	Earlier Jump `json:"earlier,omitzero"`
}

// Since returns how much of the skip a deadline that was set at this time has to make up for. A time of 0 is not known.
func (s Skip) Since(set uint64) uint64 {
	return uint64(s.since(int64(set)) + s.Earlier.since(int64(set)))
}

// Lag is how far cluster time has been behind the truth, and how far it still may be. Both are as in clock.Saved.
type Lag struct {
	Skip   Skip `json:"skip,omitzero"`
	Behind Jump `json:"behind,omitzero"`
}

// Most returns the longest that the skip puts off any deadline, in µs.
func (s Skip) Most() uint64 { return uint64(s.Length + s.Earlier.Length) }
