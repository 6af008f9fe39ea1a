# unread-answers

**State.** Open.

**Found by** an independent test of access, after 1.0.0.

**How it showed.** Two tokens with the role read ask a node for large pages of a history, on the connections that they are allowed,
and leave the answers unread. Together they hold all of the node's memory for requests and answers, so another client's
read of one event of 1 KiB is refused for as long as they go on (25 s here).

**Cause**, by the lines of 1.0.0. internal/transport/server/buffers.go:15 gives each name half of the node's count, so two fill it, and then
outbox.go:51 refuses every answer over 256 bytes to everybody. The script uses one node with --memory 512MiB.

**Fix.** None has been tried yet.

**Test.** `test/known/unread-answers`, which is expected to fail.
