# unread-answers

**State.** Fixed, but for a remnant.

**Found by** an independent test of access, after 1.0.0.

**How it showed.** Two tokens with the role read ask a node for large pages of a history, on the connections that they are allowed,
and leave the answers unread. Together they hold all of the node's memory for requests and answers, so another client's
read of one event of 1 KiB is refused for as long as they go on (25 s here).

**Cause**, by the lines of 1.0.0. internal/transport/server/buffers.go:15 gives each name half of the node's count, so two fill it, and then
outbox.go:51 refuses every answer over 256 bytes to everybody. The script uses one node with --memory 512MiB.

**Fix.** Once five eighths of that memory are taken, a name may hold only an eighth of what is still free. Enough names would use up that too, so ten times a second the streams of the names that hold the most are closed, until a quarter is free (`server/buffers.go`).
Without tokens, each stream or request counts as a name.

**Cost.** Large requests and answers are refused a little sooner, and a node whose buffers are three quarters full closes streams. Requests over HTTP and gRPC are held to the same shares, but only their time-outs end them:
six hostile names can hold three quarters that way ([slow-stream-closed-for-others](slow-stream-closed-for-others.md)) and keep out the largest pages, and about a hundred all but the smallest.
To end those requests as streams are ended would not be enough. The largest write needs over three eighths free, so requests would have to be ended while half is still free, and slow links' among them.

**Test.** `TestUnreadAnswersLeaveRoomForANewcomer` in `internal/transport/server`, with up to 1,000 names.
`test/known/unread-answers` shows what is left, and is expected to fail.
