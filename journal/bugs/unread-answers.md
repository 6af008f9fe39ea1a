# unread-answers

**State.** Fixed.

**Found by** an independent test of access, after 1.0.0.

**How it showed.** Two tokens with the role read ask a node for large pages of a history, on the connections that they are allowed,
and leave the answers unread. Together they hold all of the node's memory for requests and answers, so another client's
read of one event of 1 KiB is refused for as long as they go on (25 s here).

**Cause**, by the lines of 1.0.0. internal/transport/server/buffers.go:15 gives each name half of the node's count, so two fill it, and then
outbox.go:51 refuses every answer over 256 bytes to everybody. The script uses one node with --memory 512MiB.

**Fix.** Once five eighths of that memory are taken, a name may hold only an eighth of what is still free. Enough names would use up that too, so ten times a second the streams of the names that hold the most are closed, until a quarter is free (`server/buffers.go`).
Without tokens, each stream or request counts as a name.

That left requests over HTTP and gRPC, which only their time-outs ended: six hostile names could hold three quarters that way ([slow-stream-closed-for-others](slow-stream-closed-for-others.md)), and keep out the largest pages.
To end those as streams are ended would not have done. The largest write needed over three eighths free, so requests would have been ended while half was still free, and slow links' among them.
So by [the one rule](../fair-shares.md) a name may claim its due however little is free, and only that ends a request. A page of a history over HTTP now counts too.

**Cost.** Large requests and answers are refused a little sooner, and a node whose buffers are three quarters full closes streams. At seven eighths, requests may be ended.
A due is three quarters of an equal part, so it shrinks as more names hold memory. With 2 GiB, it fits the largest write as protobuf beside 250 of them, and as escaped JSON beside 40.

**Test.** `TestUnreadAnswersLeaveRoomForANewcomer`, with up to 1,000 names, and `TestUnfinishedRequestsOfManyNamesGiveWayToAnother`, in `internal/transport/server`.
