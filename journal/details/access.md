# Details of tokens and certificates

These are the finer rules and timings of tokens, revocations and the limits on clients, as they stood in version 1.3.0. [The manual](../../README.md#read-on) has what a user needs, and is the one that is kept up to date.

## What a narrow token is checked for

The rules are the same on the stream, over HTTP and over gRPC.

| Request | Needs |
|---|---|
| a write, alone or in a batch | its key and operations in scope, and those of each follow-up |
| a record, a history, a feed or a route, strong or stale | its key in scope |
| `POST /v1/records` | every key in scope. With `partial`, only the others are refused. |
| [a list](../../docs/clients/reading.md#lists) | a `prefix` that begins with one of the token's |
| a cancel or a look-up | its key in scope, or `fateSuffices`: see below |
| [changes](../../docs/clients/changes.md) | a `prefix` that begins with one of the token's. A consumer's name, if it has one, must be the token's, or that and a slash and more. |
| the time, and the addresses of the nodes | nothing |
| `/metrics`, `/v1/admin/`, `/debug/` | a token that is not narrow |

A refusal is `INVALID` with the cause `FORBIDDEN` and `"outOfScope":true`: status 403, or `PERMISSION_DENIED` for a read over gRPC. No part of the request has any effect.

An [outbox](../../docs/clients/outbox.md) needs nothing more. The claims of its own name are always in scope.

The refusal speaks of one copy. An earlier copy may have applied under a wider token. To find out, cancel the id with `"fateSuffices":true`, which a batch of look-ups takes too.
The node then answers for any key, but shows nothing of a record that is out of scope: `APPLIED` has no results, and a failed condition no details.

| Sent by | It ends as |
|---|---|
| an outbox, or any call in Java, Python or TypeScript | invalid, with `FORBIDDEN`, once such a cancel has shown that no copy applied. Otherwise that copy's outcome. |
| any other call in Go | `ErrInvalid` if it was sent only once. Otherwise `ErrUnknown`, which `Cancel` settles under a token that covers the key. |

- Ids belong to a name, and a key only finds their shard. By naming another key of that shard, a token can look up or cancel any write of its own name, though it sees no results, and make those that are on their way end as `SUPERSEDED`. Give devices with different scopes different names.
  It does see the results of writes that were made without tokens, or before format 7, for as long as their outcomes are kept.
- An event shows the id of the write that appended it, wherever that write's own record is.
- Versions up to 1.1.0 refuse narrow tokens, by their audience, `waybill-narrow`. If you sign your own, use that, with the lists `prefixes` and `ops`.

## Revoking tokens

This ends all the tokens that the name had, and on open streams within about 0.15 s. It works while the
catalog is down, but not through a node that [tells no time](../../docs/guarantees.md#what-the-cluster-survives). A node that missed it asks the others as it starts, and one of them every second.
Until it reaches one that knows, it still takes the token.

`--replace` asks a node (`--addr`) for the date of the revocation, so that the next one ends this token whatever the issuer's clock shows.

`token revoke --issued-until TIME` goes by the issuer's clock alone. Tokens that are issued later work with no flag.
It takes a token from the `--replace` of 1.0.0 to be five minutes younger than it is.

`waybill token revoked` prints the list. An entry by `--issued-until` goes once its tokens must have expired, and the others stay. The list takes
100,000 names in 366 days: to revoke more than that, replace the keys.

## Revoking certificates

`certs revoke` works while the catalog is down, and names the nodes that did not confirm. It needs `--in-use` also if the certificate's node does not answer, or the node that you ask reaches no other.
If `node remove` fails, run it again, even if the node is gone from the list. If it says that a certificate still works, revoke that by its file.
`token revoke` refuses a node's name, as nodes have no tokens. If a client has that name too, give `--tokens-only`.

At each revocation, the links with that node are closed, and the catalog pauses for a moment. No node restarts.
A removed node first has up to 3 s to see its clients off, unless `--addr` names that very node.
If the revoked node runs a member of the catalog, the other members remove that within seconds. It takes a majority of them, and until then it gets the catalog's edits.

- A node that missed a revocation asks the others as it starts, and one of them every second. Until it reaches one that knows, it takes the certificate.
- 1.1.0 kept no list of certificates. So the removal of a node that has been dead since then revokes nothing. Revoke its `node.pem`, before `waybill certs` overwrites that.

A certificate lasts a year, and `waybill_certificate_expiry_timestamp_seconds` says until when. A node looks at
its files every second. If they make no sense it logs that and keeps the old ones, but its member of the
catalog makes no new connection until they are mended.

## Limits on one client

These hold on each node. The limits on a token's name are multiplied by its `--clients`, which is for a
gateway, a large pool of HTTP connections, or `waybill bench --addr`.

| Who | Limit | Beyond it |
|---|---|---|
| connections that have shown no good token | 4,096, with one answer each | the address with the most loses one |
| | 48 KiB read from each, which also bounds its HTTP/2 pings | it is closed after 5 s |
| their handshakes | 1,000 a second for each core | addresses take turns |
| a token's name | 16 connections | `UNKNOWN`, `OVERLOADED`. On Linux, the node then closes those whose other end is silent for 4 s |
| | 4,096 open requests, each write of a batch and each KiB counting as one more | `UNKNOWN`, `OVERLOADED` |
| | at most 64 requests at a turn, shared by all its streams | they wait |
| | 5,000 HTTP requests, pings, refusals and copies of recent writes a second. A KiB of those counts as one more, and a refused HTTP request as 100 | it waits; if that would take 5 s, `UNKNOWN`, `OVERLOADED` |
| | a fortieth of `--memory` in large requests that are still arriving and answers that it has not read, whatever its `--clients` | its large requests and answers get `UNKNOWN`, `OVERLOADED` |
| a stream | 8 KiB in each 10 s, of an unfinished large frame or of unread answers | it is closed |

All names together may hold twice that memory. Once five eighths of it are taken, a name gets only an eighth of what is free. Once streams hold three quarters of what HTTP and gRPC leave, those of
the names that hold the most are closed. Without tokens, each stream or request counts as a name.

However full that memory is, or that for pages of changes, a name may claim about two thirds of an equal part. The names that hold the most then lose their largest requests over HTTP or gRPC, as if the connection had broken.
Lists, changes and reads of many histories wait for a few places on each node, and the name that has the fewest goes first.

At a busy owner, names take turns. One that has had a turn counts as having waited a second at most, however old its ids are and however many calls it has open. That needs tokens. Up to half of the owner's time still goes to the shards that have waited longest, so that those turns starve no busy key.

HTTP/2's own pings are not rationed once a connection has shown a good token.

Senders without a good token are told apart only by address, so one can delay the handshakes of clients behind the same NAT.
Connections that are already open don't notice. A flood that fills the network, or the kernel's queue of new
connections, is for a firewall to stop.

## Tokens and wrong clocks

A token is refused once both cluster time and most wall clocks have passed its end. The nodes also keep a **mark**, which they log and pass on, and which never goes back.
A token that ended before the mark stays ended, whatever the clocks do later.

The mark follows that time. But a start on fast clocks looks like an outage, and would end every token. So where the time has leapt by over 5 minutes that no machine was up to count, the mark waits until the
nodes have run for 10 minutes on it. That has two consequences:

- Fast clocks that are mended within those 10 minutes cost no token, or 5 minutes of its life at most. After that, new tokens must last longer than what cluster time is still ahead, as the refusal says.
- If most clocks are set back in the first 10 minutes after such an outage, a token that ended during it works again, for no longer than the outage lasted.

A node that has rebooted has only its own clock until it hears half of the nodes. Meanwhile it takes `catalog rebuild` only from a token that has over 48 hours left.

## Finer points of 1.4.0

These hold for version 1.4.0. Each heading names the part of the manual that it adds to.

### Tokens and certificates: names and prefixes

An import creates events under any client's name. A token's prefixes may have 1,024 bytes in all.

### Tokens and certificates: revoking tokens

The list of revoked tokens takes 100,000 names in 366 days. To revoke more,
[replace the keys](../../docs/operators/secure-cluster.md#8-replace-the-keys).

### Tokens and certificates: limits on one client

| What | Limit |
|---|--:|
| Connections | 16 |
| Open requests. Each write of a batch, and each KiB, counts as one more. | 4,096 |
| HTTP requests in a second. Pings and repeated writes count too, and a refused request counts as 100. | 5,000 |
| Memory for large requests that are still arriving, and for answers that the client has not read | A fortieth of `--memory` |
