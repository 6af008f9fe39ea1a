// Package stale lets any replica answer the reads that have a max_stale.
//
// Such a read must reflect every write that was acknowledged over that long before it was sent. A replica
// proves that it does like this, with no lease and no cluster time:
//
//  1. It asks the owner for the shard's commit index, and notes the time on its own Clock.
//  2. The owner answers once a majority has confirmed, after the question came, that it still leads. So the
//     index covers every write that was acknowledged before the question was asked.
//  3. Once the replica has applied that index, it has a proof for the moment at which it asked. A read may use it if it
//     comes within max_stale of that moment. However late the answer came, the proof is no younger for it.
//
// A proof is kept only in the memory of the replica that asked, so it ends with a restart, a removal, a snapshot and a new
// generation. A read that finds none is a strong read, so the worst that any fault here can cost is time.
//
// proof.go has a replica's proofs and when it asks for more, shard/proof.go the two ends of the exchange, and
// reader.go the reads. A node without a replica sends them to a near one (route/near.go).
//
// The package starts no goroutine and reads no clock.
package stale
