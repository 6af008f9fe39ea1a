// Package server is a node's client port. It turns HTTP/JSON, gRPC and the
// library's stream into calls for a Backend, and carries the replies back.
//
// All protocols check a request, count it against a bound on memory (quota.go),
// and submit it. It then waits for admission at its owner, not here.
//
// The port:
//
//   - server.go, connections.go: listening, and the bound on connections.
//   - access.go, account.go: who a client is, and what its connections share. dead_linux.go finds those that are lost.
//   - charge.go, buffers.go: what a request takes is charged to its token's name.
//   - metrics.go, traffic.go: counts of what clients were told.
//
// HTTP/JSON is in http.go, decode.go, transcode.go, encode.go and openapi.go, and
// gRPC in http2.go, rpc.go and rpc_methods.go. The two share:
//
//   - door.go: a request is read, and a lone one becomes a call.
//   - batch.go, records.go: many writes, or many reads, in one request.
//   - changes.go: a page of the stream of changes.
//   - stuck.go: shards that are not worth waiting for.
//   - pause.go: requests whose clients left while the process was paused.
//
// The stream carries nearly all writes, and most files are about it:
//
//   - upgrade.go makes one of an HTTP connection, and watch.go ends one that is stuck.
//   - turn.go, stream.go, intake.go, streamcall.go: a frame becomes a call, and its reply a frame.
//   - pong.go tells a client which of its requests the node still has.
//   - news.go tells a hub server of shards' new owners.
//   - inbox.go, outbox.go, gather.go: the bytes on either side, and how long they wait.
//   - copies.go, cached.go: answering a client that sends one write again and again.
//   - The files for Linux move many streams' bytes on one goroutine: start with
//     poller_linux.go, which lend_linux.go shares with the rounds. tls_linux.go only prefetches.
//     Elsewhere, pump.go does that with two for each.
package server
