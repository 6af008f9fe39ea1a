package meter

import (
	"maps"
	"slices"
)

// Figures describes a stretch of time. A wait belongs to the time when its
// request was due, and an applied write to the time when its answer came.
type Figures struct {
	// Applied counts acknowledged writes of all groups, and HotApplied the hot ones among them.
	Applied    int64 `json:"applied"`
	HotApplied int64 `json:"hot_applied,omitempty"`

	Writes       Waits `json:"writes,omitzero"`
	BadWrites    Waits `json:"bad_link_writes,omitzero"`
	Reads        Waits `json:"reads,omitzero"`
	BadReads     Waits `json:"bad_link_reads,omitzero"`
	HotWrites    Waits `json:"hot_writes,omitzero"`
	BadHotWrites Waits `json:"bad_link_hot_writes,omitzero"`
	Retries      Waits `json:"old_retries,omitzero"`
	Landings     Waits `json:"follow_ups_landed,omitzero"`
	Lateness     Waits `json:"generator_lateness,omitzero"`
	Histories    Waits `json:"histories,omitzero"`
}

func (f *Figures) of(g Group) *Waits {
	return [groups]*Waits{
		&f.Writes, &f.BadWrites, &f.Reads, &f.BadReads, &f.HotWrites, &f.BadHotWrites, &f.Retries, &f.Landings, &f.Lateness,
		&f.Histories,
	}[g]
}

// DropHistograms makes f small, and unfit for merging.
func (f *Figures) DropHistograms() {
	for g := range groups {
		f.of(g).Histogram = ""
	}
}

// Second is one second of a run. Second 0 is the first after the warm-up.
type Second struct {
	Second int `json:"second"`
	Figures
}

// Series lists seconds in order.
type Series []Second

// Sum returns the figures of the seconds from first up to, but not including, end.
func (s Series) Sum(first, end int) (Figures, error) {
	s = slices.DeleteFunc(slices.Clone(s), func(s Second) bool { return s.Second < first || s.Second >= end })
	var sum Figures
	for _, second := range s {
		sum.Applied += second.Applied
		sum.HotApplied += second.HotApplied
	}
	for g := range groups {
		t := newTally()
		for i := range s {
			if err := t.merge(*s[i].of(g)); err != nil {
				return Figures{}, err
			}
		}
		*sum.of(g) = t.waits()
	}
	return sum, nil
}

// Merge joins the series of processes that ran side by side.
func Merge(parts []Series) (Series, error) {
	bySecond := map[int]Series{}
	for _, second := range slices.Concat(parts...) {
		bySecond[second.Second] = append(bySecond[second.Second], second)
	}
	var merged Series
	for _, second := range slices.Sorted(maps.Keys(bySecond)) {
		sum, err := bySecond[second].Sum(second, second+1)
		if err != nil {
			return nil, err
		}
		merged = append(merged, Second{Second: second, Figures: sum})
	}
	return merged, nil
}
