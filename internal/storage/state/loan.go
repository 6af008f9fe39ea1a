package state

// LoanSpan is about the most bytes over which the texts of one loan are spread. A borrower that wants a few back reads them all.
const LoanSpan = 512 << 10

// A Loan says where a checkpoint has written the texts of one shard's events, so that nobody need write them again.
//
// The store never changes that file, and only ever unlinks it. So a borrower keeps the texts by a hard link.
type Loan struct {
	Shard uint32
	// Path is the same in all loans of a checkpoint, and Size is how far that file has got.
	Path string
	Size int64
	// Texts are in the order in which they were applied, and any may be left out. They are good only during the call.
	Texts []Text
}

// A Text is that of an event, with the offset at which the file has exactly these bytes.
type Text struct {
	Bytes  []byte
	Offset int64
}
