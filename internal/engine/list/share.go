package list

import "math"

// share returns how many of a page's records some of its shards are allowed at first. Keys are hashed, so those shards
// have more than that for fewer than one page in a thousand: the margin is over four standard deviations.
func share(limit, some, all int) int {
	mean := float64(limit) * float64(some) / float64(all)
	return min(limit, int(mean+4*math.Sqrt(mean))+4)
}

// isCutShort reports whether the page lacks records only because some shards have filled their share, which ended at a key.
func (p *page) isCutShort(shareEnd string) bool {
	return p.through == shareEnd && len(p.items) < p.limit
}
