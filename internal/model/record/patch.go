package record

import "slices"

// A patch is the part of a head that writes have changed. It is encoded like a head, with
// patchMark before its fields. Its deadline is the whole head's, so Marked and ExpiresAt read both.
//
// A patch holds new values and no operations, so applying one takes no judgement. Patches
// add up without the head that they are for, and a store can keep them apart until it is read.
const patchMark = expiryMark + 1

// OpaqueMark starts the head of a private record, which has no fields. It is never a patch, and never expires.
const OpaqueMark = patchMark + 1

// IsPatch tells a patch from a whole head.
func IsPatch(head []byte) bool {
	at := expirySpan(head)
	return at < len(head) && head[at] == patchMark
}

// fieldsOf returns the encoded fields of a head or a patch.
func fieldsOf(head []byte) []byte {
	if IsPatch(head) {
		return head[expirySpan(head)+1:]
	}
	return head[expirySpan(head):]
}

// Apply returns head after a write that logged change, which is a patch, a whole head or
// an erasure's empty one. If head is a patch itself, so may the result be. It reuses head's memory.
func Apply(head, change []byte) []byte { return apply(head, change, 0) }

// apply starts its search at an offset in head's fields.
func apply(head, change []byte, at int) []byte {
	if !IsPatch(change) {
		return append(head[:0], change...)
	}
	head = splice(head, 0, expirySpan(head), change[:expirySpan(change)])
	for changed := fieldsOf(change); len(changed) > 0; {
		name, newSize := skimField(changed)
		fields := fieldsOf(head)
		start := len(head) - len(fields)
		found, size := findField(fields, name, at)
		head = splice(head, start+found, start+found+size, changed[:newSize])
		at, changed = found+newSize, changed[newSize:]
	}
	return head
}

// Under returns what newer comes to if older came before it. It changes neither.
func Under(newer, older []byte) []byte {
	if !IsPatch(newer) {
		return newer
	}
	return Apply(slices.Clone(older), newer)
}

// without removes from a whole head those of some fields that are absent.
func without(head []byte, fields []field) []byte {
	for _, f := range fields {
		if f.kind == absent {
			start := len(head) - len(fieldsOf(head))
			at, size := findField(head[start:], f.name, 0)
			head = splice(head, start+at, start+at+size, nil)
		}
	}
	return head
}

// splice replaces head[from:to]. Most values keep their size, and then the rest need not move.
func splice(head []byte, from, to int, with []byte) []byte {
	if to-from == len(with) {
		copy(head[from:], with)
		return head
	}
	return slices.Replace(head, from, to, with...)
}

// findField returns the offset and the size of the named field, or else the end and 0. It searches round from the offset
// of some field. A record's writes tend to name its fields in one order, so each is best looked for after the last.
func findField(fields, name []byte, from int) (at, size int) {
	if at, size = findBetween(fields, name, from, len(fields)); size == 0 {
		at, size = findBetween(fields, name, 0, from)
	}
	return at, size
}

func findBetween(fields, name []byte, from, to int) (at, size int) {
	for at = from; at < min(to, len(fields)); at += size {
		var found []byte
		if found, size = skimField(fields[at:]); sameName(found, name) {
			return at, size
		}
	}
	return len(fields), 0
}

// sameName spares most names that differ a call to the runtime.
func sameName(a, b []byte) bool {
	return len(a) == len(b) && (len(a) == 0 || a[len(a)-1] == b[len(a)-1]) && string(a) == string(b)
}

func countFields(fields []byte) (count int) {
	for ; len(fields) > 0; count++ {
		_, size := skimField(fields)
		fields = fields[size:]
	}
	return count
}
