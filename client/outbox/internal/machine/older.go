package machine

// The releases that made no claims. The first drew a new identity at each start.
const Release10, Release11 = "1.0.0", "1.1.0"

// doubted has the search for a write of 1.1.0 ask for its event too. Only there is a stream one write's own.
func doubted(e *entry, item Item) Item {
	item.Doubted = e.Release == Release11 && e.Seq == 0 && e.Lineage == "" && !e.undoubted && e.Size <= maxRequest/2
	return item
}

// refusesDoubt reports whether a node would not take the write in a look-up. A plain one must do then.
func refusesDoubt(item Item, a *Answer) bool {
	return item.Doubted && (a.OutOfScope || a.Cause == "MALFORMED" || a.Cause == "TOO_LARGE")
}
