package hugepage

import "time"

// Postpone gives the process only small pages for a while, or until resume is called.
// The kernel later merges them, a few each second.
//
// It is for a process that must get going at once. A virtual machine may hand its free
// huge pages back to its host, and then they cost ten times as much as its scattered small ones.
func Postpone(d time.Duration) (resume func()) {
	if isRefused() {
		return func() {} // That is the operator's choice.
	}
	refuse(true)
	timer := time.AfterFunc(d, func() { refuse(false) })
	return func() {
		timer.Stop()
		refuse(false)
	}
}
