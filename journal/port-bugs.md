# Bugs at the client port

An outside review found several bugs in how a node meets its clients. One told a caller to give up on a write that had applied. Others let one
token stall a cluster or fill its memory, or let in what should have been refused. Searching for their siblings found more, among them a way for any token to crash a node.
They fall into four classes, and each has one rule now. The tests are in `internal/transport/server/refusals_test.go` unless another place is named.

## `INVALID` for something that a retry would cure

**The bug.** A retry whose body the network held up for 10 s got `INVALID`, which means "mend the request". Any error from reading was taken for an error in what was read.

**The rule.** `INVALID` is only for a request that could never succeed. So reading and decoding are now separate steps, also in gRPC, where the library had done both in one call.

We went through every place that makes an `INVALID`:

| Place | Could it pass? | Now |
|---|---|---|
| A body that is slow, cut short or reset, by JSON or gRPC | yes | `UNKNOWN` |
| A frame that fails its checksum, or has an impossible length | yes: the network may have done it | `UNKNOWN`, and the stream ends |
| A token's times, judged by a starting node that has only its own clock | yes: another node takes it | `UNKNOWN` |
| A token whose key a node has not been given yet | yes, while keys are replaced | left: a node can't tell it from a forgery. The answer says to send the same id again |
| Sizes, names, methods, roles, a reused id | no | left |

**Why the tests missed it.** They sent bad requests over a good network, and good requests over a bad network only on the stream. The new test breaks a good body off after every one of its bytes.

A stream also dropped fields that it did not know, and applied the rest, where gRPC and JSON refused. A later version's condition would have been ignored. Each protocol had its own
check and its own test, so nothing compared them. Both protobuf protocols now share `api.Screen`.

## Work before the checks

**The bug.** Two bytes encode an empty operation, so a message of 1 MiB held half a million. It was decoded and walked in full before its sender's role was looked at.
A token that could only read took nine tenths of the honest writers' rate. They now keep 578 of 599 writes a second.

**The rule.** The cheapest check comes first: the role, then the size, then the number of parts, and only then decoding. What is refused is paid for.

- A request of a kind that the token may not make is refused unread. Only a write may be over 4 KiB.
- `api.Screen` counts fields on the wire, and stops at 1,024. JSON's commas are counted likewise. Both had the same bug.
- A refused request counts against its name's ration by its size. It had counted as one, like a ping.

We considered a limit on a message's bytes alone. It can't be low enough: a legal write has 256 KiB, which would still be 130,000 operations.

**Why the tests missed it.** The tests of floods sent what is cheap to send and cheap to refuse. None asked what one request may cost. The new one counts allocations.

## Answers larger than their charge

**The bug.** A page of history was counted as 8 KiB, and may be 576. Eight readers took a node with a budget of 512 MiB to 2.3 GB. It now peaks at 311 MiB.

**The rule.** A call is charged for the most that it can log and return, at the node that does the work. That is now part of [admission](admission.md). The siblings:

- A record's answer may be 24 KiB, and was charged as a small one.
- A forwarded call was charged only at the node that forwarded it, so the owner had no bound. Its large reply now also needs room on the link.
- A reply waited for its poller, uncounted. A large one is now counted as it is made.
- The bound on all unsent answers was 128 MiB, whatever the budget.

**Why the tests missed it.** Every test of memory used writes, whose answers are smaller than they are.

## Tokens and origins

**A name was locked out.** The rate limiter answers "never" to a request for more than its burst, and a stream rested for that long, holding one of its name's 16 connections.
A debt is now at most 5 s, and a turn ends before it runs up a large one. The test of rations had sent one ping at a time.

The new test then **crashed the node**. A stream that had closed could still come to its turn, whose size is divided by its name's connections, of which there were none.

**Any web page could write** to a cluster without TLS, through its operator's browser. Package `origin` now refuses what the browser says comes from another site. A page can also point its own
DNS name at the node, so HTTP/JSON is served only under addresses, names without a dot, and the node's own names. The port for peers had the same hole, and refuses any request with an `Origin`.
A page that rebinds its name could still read a node's report there, [until after 1.0.0](bugs/page-reads-the-peers-port.md). The tests had no attacker but a Go client.

**A token from a fast clock survived its revocation.** Nodes take a token that is dated up to five minutes ahead, and a revocation covered those dated up to now. The options:

| Option | Verdict |
|---|---|
| Refuse a token until its date | It would start to work after the revocation, which is the same bug. |
| Remember the latest date seen for each name | More state to spread, and a token that was never shown escapes. |
| **Revoke up to the latest date that a node would take** | Every token that works at that moment is dead. A new one in the next five minutes needs `--replace`. |

That missed tokens from a clock that was faster still, [until after 1.0.0](bugs/token-dated-ahead.md). The time also came from the operator's own clock, so a slow one spared recent tokens. It is now the cluster's.

**An admin could not look up a scanner's write**, so the console could not settle a dispute. That was by design, and a test held it so. But a look-up changes nothing, and an admin can read the history anyway.
