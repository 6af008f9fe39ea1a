// Package compact is the coding in which both logs store entries from format 9 on. It takes a usual entry to under
// half its size. Any bytes decode to exactly what was encoded, whether or not they are a well-formed entry.
//
// Entries repeat their clients, the names of fields, states, and most of their framing. So the encoder splits an
// entry's times, and then each of its writes, into two parts. The shape has the bytes that are likely to repeat, and
// says how to fill the holes between them (shape.go). The values have what goes into those holes. Shapes, clients and
// the prefixes of keys are then replaced by their numbers in a dictionary (dictionary.go).
//
// The encoder spares most of that work by trying the shapes that it has lately used (guess.go).
//
// Only the encoder knows the layout of an entry, and it uses that only to choose the holes (holes.go). Whatever it
// does not recognize is kept as it is. So a change to that layout may cost room, but needs no change here.
//
// The store's tables use the same shapes and dictionaries for heads, answers and names (parts.go, stored.go).
//
// A coded entry depends on its dictionary, and on no other entry. The caller stores the dictionary, and keeps a
// checksum of both. The package starts no goroutines, and equal input gives equal output.
//
// journal/compact-coding.md has the measurements.
package compact
