package machine

// The releases that made no claims. The first drew a new identity at each start.
const Release10, Release11 = "1.0.0", "1.1.0"

// date reports whether e lacked all that could tell its age. Seqs has that of each key's last id so far.
func (m *Machine) date(e *entry, seqs map[string]int64) bool {
	if e.Seq != 0 {
		seqs[e.Key] = e.Seq
	}
	if e.Seq != 0 || e.Since != 0 || e.Floor != 0 && e.Release == "" || m.config.Written == 0 {
		return false
	}
	if e.Since = m.config.Written; e.Release == Release10 {
		e.Floor = seqs[e.Key]
	}
	return true
}

// doubted has the look-up of an older library's write ask whether that library has sent it since the file was saved.
func (m *Machine) doubted(e *entry, item Item) Item {
	switch {
	case e.Release == "" || e.Lineage != "" || e.Void || e.undoubted || e.Size > maxRequest/2:
	case e.Seq != 0 && e.Release == Release10:
		item.Since = e.Seq
	case e.Seq != 0 || e.Since == 0:
	case e.Release != Release10:
		item.Since = m.queuedAt(e)
	case e.Floor != 0:
		item.Since = e.Floor + 1
	default:
		// An equal write may have left just before, so this allows for the error of the clocks.
		at := m.queuedAt(e)
		item.Since = at + 2*second + m.latest() - m.earliest() + max(m.earliest()-at, 0)/1000
	}
	item.AnyTag = item.Since != 0 && e.Release == Release10
	return item
}

// refusesDoubt reports whether a node would not take the write in a look-up. A plain one must do then.
func refusesDoubt(item Item, a *Answer) bool {
	return item.Since != 0 && (a.OutOfScope || a.Cause == "MALFORMED" || a.Cause == "TOO_LARGE")
}

// endDoubts is for a write that is about to be sent. Its library would have sent it before the later ones of its key,
// and what it leaves in the record must not pass for a sign of those.
func (m *Machine) endDoubts(first *entry) {
	if first.Release == "" {
		return
	}
	for _, e := range m.lanes[m.shardOf(first.Key)].writes {
		if e.Release != "" && e.Key == first.Key {
			e.Release = ""
			m.changed[e.Number] = e
		}
	}
}
