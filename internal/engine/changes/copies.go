package changes

// This file chooses the shards whose records a pass copies.

// Each shard that is being copied puts a key into the cursor. So only copiedAtOnce are. Those that
// nobody serves must keep their keys, and count only towards mostKeys, with which a cursor still fits a request.
const copiedAtOnce, mostKeys = 32, 512

// chooseCopies takes those that have begun, and then the first that have not. It returns how many keys the cursor may then have.
func (p *pass) chooseCopies() (keys int) {
	for _, begun := range [...]bool{true, false} {
		for i := range p.cursor.places {
			if at := &p.cursor.places[i]; at.mode == copying && at.uncopied() != begun && (begun || keys < copiedAtOnce) {
				p.searches[i].copies, keys = true, keys+1
			}
		}
	}
	return keys
}

// awaitsCopy reports whether a shard has nothing to give until others have been copied.
func (p *pass) awaitsCopy(i int) bool {
	return p.cursor.places[i].uncopied() && !p.searches[i].copies
}

// replaceCopies gives the turns of the shards that nobody has served to others, up to so many. It returns what search does.
// The cursor does not know which shards are served, so all that wait are asked first.
func (p *pass) replaceCopies(most int) bool {
	var waiting, next []int
	free := copiedAtOnce
	for n := range p.searches {
		switch i := (p.cursor.turn + n) % len(p.searches); {
		case p.searches[i].copies && (p.searches[i].found != nil || p.searches[i].skipped):
			free--
		case p.awaitsCopy(i) && !p.searches[i].skipped:
			waiting = append(waiting, i)
		}
	}
	if free = min(free, most); free <= 0 {
		return true
	}
	if !p.search(append([]int(nil), waiting...)) {
		return false
	}
	for _, i := range waiting {
		if p.searches[i].probed = true; p.searches[i].found != nil && len(next) < free {
			p.searches[i], next = search{copies: true}, append(next, i)
		}
	}
	return p.search(next)
}
