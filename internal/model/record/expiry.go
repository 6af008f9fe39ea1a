package record

import (
	"encoding/binary"
	"errors"
	"time"

	"github.com/parcelwise/waybill/internal/model/entry"
)

// The head of a record with a time to live starts with expiryMark and the
// deadline. The write that clears a deadline leaves the mark with a deadline of
// 0, which tells the store to forget the old one. Other heads pay nothing.
//
// Format 4 wrote datedMark instead, and four more bytes after the deadline, which nothing needs now.
const (
	expiryMark, datedMark = byte(history) + 1, byte(notedHistory) + 1
	expirySize, datedSize = 1 + 8, 1 + 8 + 4
)

var errNoRecord = errors.New("there is no record to give a time to live")

// Marked reports whether the write that made head may have set or cleared a deadline.
func Marked(head []byte) bool { return expirySpan(head) != 0 }

// expirySpan returns how many bytes at the start of head are its mark and deadline.
func expirySpan(head []byte) int {
	switch {
	case len(head) >= expirySize && head[0] == expiryMark:
		return expirySize
	case len(head) >= datedSize && head[0] == datedMark:
		return datedSize
	}
	return 0
}

// ExpiresAt returns the reading of its shard's odometer at which a record expires, or 0 for never.
func ExpiresAt(head []byte) uint64 {
	if !Marked(head) {
		return 0
	}
	return binary.LittleEndian.Uint64(head[1:])
}

// Expired reports whether a record's time is up when its shard's odometer shows now.
func Expired(head []byte, now uint64) bool {
	at := ExpiresAt(head)
	return at != 0 && at <= now
}

// Lapsed reports whether a record's next change can only be its erasure, after an entry with these times.
// Those from below format 5 prove nothing: the next entry may start the odometer further back.
func Lapsed(head []byte, times *entry.Times) bool {
	return !times.Unmetered && Expired(head, times.Odometer())
}

// SetsDeadline reports whether a log entry may set a deadline. A head does not show whether it has only kept one.
// But a new deadline is whole seconds after the entry's odometer, and a kept one hardly ever is.
func SetsDeadline(data []byte) bool {
	var w entry.Write
	for r := entry.Read(data); r.Next(&w); {
		if at, now := ExpiresAt(w.Head), r.Times.Odometer(); at > now && (at-now)%uint64(time.Second.Microseconds()) == 0 {
			return true
		}
	}
	return false
}

// AppendExpiry starts a head that replaces one with the deadline was.
func AppendExpiry(buf []byte, was, is uint64) []byte {
	if was == 0 && is == 0 {
		return buf
	}
	return binary.LittleEndian.AppendUint64(append(buf, expiryMark), is)
}

// keepExpiry starts a head that has the deadline of the one that it replaces.
func keepExpiry(buf, head []byte) []byte {
	if ExpiresAt(head) == 0 {
		return buf
	}
	return append(buf, head[:expirySpan(head)]...)
}

func deadline(ttlSeconds, now uint64) uint64 {
	if ttlSeconds == 0 {
		return 0
	}
	return now + ttlSeconds*uint64(time.Second.Microseconds())
}
