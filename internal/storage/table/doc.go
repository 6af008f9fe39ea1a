// Package table keeps sorted packs in files that never change, except by a patch that takes items out.
//
// A pack is a few KiB of items, which only the caller can decode. A table knows each
// pack's range of keys, and so finds the one pack that can hold a key without the disk.
// A filter says, also from memory, which keys the table surely lacks. So a key that
// is there costs one read, and one that is not costs none. journal/cold-reads.md has the measurements.
//
// # The file
//
//	file      pack ..., index, filter
//	pack      its last key, whether it is compressed (S2) or padded, its bytes, checksum
//	index     for each pack the lowest key that belongs to it, and its size (index.go); checksum
//	          The index begins with the dictionary in which the caller has coded the packs, if there is one.
//	filter    a binary fuse filter of the callers' hashes (filter.go); checksum. It may be absent.
//
// Every byte is under a CRC-32C. That starts from the table's number and the
// part's offset, so good bytes in the wrong place are damage too. The file has no
// footer: the caller keeps its Info, and opening a table reads nothing.
//
// # Memory
//
// An index takes about 7 bytes a pack, and a filter 2.3 bytes a key, or half that if it is
// coarse. Each is loaded at its first use. Large ones lie outside Go's heap. A Set
// keeps them within a budget (budget.go): short of memory it gives up filters first, which
// costs a read in vain for each table without one, and then indexes, which must be read again.
// The fine filters of the latest tables also share a few sieves, of a byte a key, which spare most look-ups their filters (sieve.go).
// A dictionary has at most 72 KiB. It is loaded, counted, checked and patched as a part of the index, so it costs no read of its own.
//
// # Reading
//
// A thread that waits for one read costs more than the read. So look-ups are written plainly, and
// Together runs many as coroutines: once each wants packs, all those go to the disk at once (read.go).
// On Linux, a pack that the kernel has not cached is read past its cache, which halves the cost.
// One that is asked for a third time soon is read through the cache, and so stays there (fetch.go).
//
// # Patches
//
// A few items can leave a large table at the cost of their packs and the index. The file is then overwritten
// in place, by way of a redo log (patch.go). A patched table may have empty packs, which its readers must pass over.
//
// # Damage
//
// A bad checksum, a bad sector, and a short or missing file give a *Damage, which says
// what keys were lost. Damage is never taken for absence. Other errors pass as they came.
package table
