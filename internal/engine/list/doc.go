// Package list makes pages of records in the order of their keys.
//
// Keys are hashed to shards, so any shard may have the next one. The node that is asked sends one query to each
// node that owns some of the shards (gather.go, query.go). That reads them all into one page (serve.go), and the pages are merged in
// the same way (page.go). Nothing is kept between pages, and no write does anything for lists.
//
// The rules:
//
//   - A page has every record from its start through its end. Its end only falls: once it is full, each
//     further shard is read only as far as the last key that it has. Merged pages end where the first of them does.
//   - The shards that a node is asked for, and those that it has begun to read, get only their share of the page (share.go), so its end
//     falls early. A page that is short for that reason is made again without shares. So shares change its cost, and not its records.
//   - A replica is read only with a proof (see package stale) that it asked for after the query came. What was read counts only
//     if the same replica is still there afterwards, as the store forgets a shard that has left.
//   - A shard that one node can't serve is asked of the next. If none can, there is no page.
//   - Only so many erased or hidden records are passed over. The page then ends early, at the start of such a key.
//   - Only its owner can tell whether a record has expired, unless the shard's log has passed the deadline. So one
//     that looks expired is given without its fields, and must be read alone. So must those of a shard that has skipped time
//     since its proof, as their deadlines may count from after that.
//
// journal/lists.md has the measurements. The package starts no goroutine and reads no clock.
package list
