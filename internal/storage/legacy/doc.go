// Package legacy reads the stores and snapshots of formats 2 to 4, so that package store can convert them.
// It never changes them. It also reads the shared log of format 2's first disks (log.go).
//
// Such a store is one Pebble database. The first byte of a key is its kind:
//
//	d slot key                     the record's cuts: field, position, and the pack that they cover up to
//	e, f, g                        notes for the purge, which conversion does not need
//	h slot key field position      the stretches of late events that end at that position
//	h slot 0xff time key           a deadline
//	m                              the last epoch, the last slot, ReplayFrom and the next pack's number
//	n shard                        the shard's slot, and whether that is lost
//	o shard                        the shard's summary
//	p epoch slot key               a pack of heads, up to that one
//	p epoch filterSlot word        a piece of the segment's filter
//	r epoch slot client seq        a pack of completion records, up to that one
//	t epoch slot number            a pack of events
//	p|r|t epoch noSlot             what is known of the segment that ends here
//
// A name in a key follows its length, so shorter ones come first. The items in packs are:
//
//	head      key, value, the stretches of its early events, whole (the older heads no longer count)
//	stretch   field, first position, count, and where the events are: epoch, pack number, offset
//	event     client, seq, text
//
// A snapshot has one slot's packs of events, its heads, its lists and its cuts, each as a part of its own.
package legacy
