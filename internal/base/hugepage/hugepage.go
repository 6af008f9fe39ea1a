// Package hugepage moves a process's memory into pages of 2 MiB, in the background.
//
// A node's thousands of shards fit in no processor's cache, and nor do the page
// tables behind them. With small pages a miss is therefore several, most of all
// in a virtual machine. Many systems give huge pages only to those who ask.
//
// But whoever first touches a huge page waits for all of it, which can take seconds in a
// virtual machine whose host is short of memory. So none of a node's memory is ever
// marked for huge pages. Instead, Collapse does this over and over:
//
//  1. It finds 2 MiB of small pages that are mostly in use (scan_linux.go), or that Go's heap will soon reach (heap.go).
//  2. It touches some spare huge pages, where it holds up nobody however long that takes (spare_linux.go).
//  3. It frees them, and has the kernel copy the small pages into the next huge one that it has.
//     That is nearly always one of those, so the copy, which others may wait for, takes under a millisecond.
//
// This needs Linux 6.7. journal/memory.md has the measurements.
//
// The code of the program can have huge pages too (program_linux.go).
package hugepage
