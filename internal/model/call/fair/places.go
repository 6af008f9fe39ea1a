package fair

import "github.com/parcelwise/waybill/internal/model/call"

// Tally has how much of something each name holds, if it holds any.
type Tally map[call.Sender]int

// Add changes a name's amount.
func (t Tally) Add(sender call.Sender, change int) {
	if t[sender] += change; t[sender] == 0 {
		delete(t, sender)
	}
}

// MayExceed reports whether a name may have one more of some places, though all are taken and none can be taken back.
// It holds so many of them, and so many names hold any.
//
// A reserve would be used up by enough names. So each is owed an eighth of an equal part, and one place at least. That shrinks as
// names come: with n of them, all places come to less than n + places × (1 + ln(n)/8).
func MayExceed(places, held, names int) bool {
	const part, fewestNames = 8, 32
	return held*part*max(names, fewestNames) < places
}
