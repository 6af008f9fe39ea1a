# Security

Whoever can write under a scanner's id can steal or cancel its writes, so access control is part of exactly-once. Nodes show each other certificates, and clients show signed tokens that name them.
We measured the kinds of key, and what a flood of connections does. A new connection costs a node about half a millisecond, and resuming TLS sessions saves nothing, so nodes ration handshakes:
beside 5,000 silent connections a scanner's write took 3 ms, where it had taken 400. The *lobby* here is that limiter.

## The problem

Scanners connect over networks that nobody trusts, and they get lost. Whoever can send a write under a
scanner's id can take that id before the scanner does, or cancel its writes. So a stranger, or another
client, is a threat to exactly-once and not only to privacy. And 60,000 scanners may reconnect at once, which
looks much like an attack.

All figures are from a shared machine that was busy (a load average of 20 to 45 on 32 cores). Trust the large
differences only.

## Tokens for clients, certificates for nodes

No client has a certificate, so none has anything to show at a node's other ports. A node's certificate has a
mark as well, in case the authority ever signs something else. The mark is a DNS name, since that is the one
thing that etcd can be told to check, and nodes check it in place of an address. On a link, the certificate's
name must be the one that the map has for the id that the other end claims.

That stops a node posing as another on a link. It does not make a stolen node harmless: any node may edit the
catalog and forward any client's writes. The remedy is new keys, so replacing them had to work with no restart.

**The name.** The library's identities are `name/random`. A plain prefix would let `scanner-1` take the ids of
`scanner-17`, and patterns would let two tokens overlap. So a token's name is an id's part before the first
slash. The load generator needs no exception: its clients are `bench/scanner-1/random`.

## What a connection costs

    go test ./internal/auth/pki ./internal/auth/token -p 1 -run '^$' -bench . -cpu 2 -count 3

| Handshake, with accept and close | µs of the node's CPU, in three runs |
|---|---|
| **P-256 certificate** | 380 to 458 |
| Ed25519 certificate | 343 to 434 |
| RSA-2048 certificate | 1,703 to 1,796 |
| P-256, resumed | 358 to 477 |
| P-256, without the post-quantum key exchange | 282 to 353 |

We expected resumption to be the way to survive a storm of reconnections, and meant to share ticket keys among
the nodes, since a scanner that fails over goes to another one. It saves the node nothing that we could
measure: TLS 1.3 exchanges keys again anyway, and the signature that it skips is cheap. So a node honours its own
tickets, for clients that keep them, and no more. Ed25519 is within the noise of P-256, and browsers refuse it.
We left the key exchange at Go's default.

| Checking a token | µs | Bytes |
|---|---|---|
| **EdDSA** | 60 to 67 | 238 |
| ES256 | 94 to 110 | 238 |
| RS256 | 45 to 51 | 494 |

The signature is checked once for each connection. Each write then costs a comparison of 14 ns. Expiry and
revocation are looked at in the sweep that already visits each stream every 150 ms.

A connection thus costs about half a millisecond, and 60,000 cost 30 s of CPU over the whole cluster. A node
starts 1,000 handshakes a second for each core, so by arithmetic three nodes of four cores take them all in 5 s.
We have run 6,000, not 60,000: they connected in 1.7 s.

**Under load**, in three alternating runs with `GOMAXPROCS=2`, with and without `--secure`:

    waybill bench --secure --rate 10000 --duration 8s --warmup 2s --shards 64 --scanners 2000 --hubs 30

| | µs of CPU a write | MiB on n1 |
|---|---|---|
| plain | 131, 110, 114 | 123 to 134 |
| secure | 110, 136, 125 | 146 to 158 |

The CPU's ranges overlap, so these runs don't tell what TLS costs a write. That needs an idle machine and a high rate.

## Revocation

The catalog was the obvious place, as it already spreads a value to every node. But it takes no edit while it is
down, and every move of a shard would carry the list along. A revocation needs no agreement, because it is
never taken back. So the list merges by taking the later time for each name, and nodes pass it on among themselves.

It lists names, not tokens. An operator who hears of a lost scanner knows its name and not its token, and a list of
names can't outgrow the fleet. Nodes refuse a token that lasts over 366 days, so that entries can be dropped.
Neither alternative was built.

A node that is cut off from all who know of a revocation takes the token. To refuse every token until a
majority had answered would turn each partition into an outage.

## Floods

    GOMAXPROCS=2 go test ./test -run '^$' -bench Flood -benchtime 3s

This floods a node that has one core. The table has a scanner's median waits at that node, in ms: one run of
4 s at the earlier commit, and two runs now.

| Flood | Write, fe14d76 | New connection | Write, now | New connection |
|---|---|---|---|---|
| none | 4.1 | 2.3 | 3.3 to 4.8 | 1.7 to 2.3 |
| 5,000 silent connections that redial | **400** | 300 | 2.5 to 3.1 | 545 |
| 500 that replay a handshake's first message | 5.0 | 4.4 | 3.9 to 4.0 | 3.8 to 4.2 |
| a client's 16 streams of pings | 3.5 | 2.0 | 3.2 to 3.4 | 1.6 to 1.9 |
| a client's 16 streams of writes | 28 | 17 | 31 to 33 | 16 to 17 |

**A wrong guess.** We took handshakes for the danger and silent connections for a matter of memory. The first
lobby (fe14d76) made room for each newcomer by dropping an old connection, which redialled at once, and that
loop took the whole core. Now a newcomer from the most crowded address is closed unread, and all drops are
paced. The price is that a true client queues in the kernel behind the flood: half a second to connect, where
it used to wait 0.4 s for every write.

A client with a token is held by its name, not by its connection. Its streams share one turn's 16 frames, which
is why it may have 16 connections. Pings and refusals never reach the gate, so they have a ration of their own.
Without tokens there are no names, and each connection counts as a client.

## Three limits that we have left out

**HTTP/2's pings, after a good token.** One token's 16 connections got 640,000 a second answered, by a node with `GOMAXPROCS=2`. Another client's median write went from 1.5 to 4.8 ms, and its longest from 54 to 95 ms.
That is one run of 8 s each, on a shared machine. Pings hold no memory and take no place in any queue, and the connections are counted against the name. Revoking the token does not close them at once.
Many tokens would cost more in proportion, which we have not measured.

**Strangers' handshakes on the catalog's ports.** These are for nodes alone, and the operator's page says to let nobody else through. A stranger who gets there is refused for want of a certificate, and can only
use processors of the catalog's own process. No write waits for the catalog, nor does a revocation. We have not measured such a flood.

**Revoking one node's certificate.** A node is trusted with everything: whoever has its key can already read and change all data, and change the list that would shut it out. Such a list would take back nothing for sure.
Replacing the keys does, needs no restart, and is tested on the operator's page. It costs a new `ca.pem` for every client.
That overlooked a machine that is thrown away after its removal, so [we later built the list](access.md).

## Replacing the keys

etcd reads its authorities only when it starts. It runs in a child process, so the node restarts that.

The test of the operator's page found a fault in our first version. The peer port checked each request against the
current authorities, and refused one on an older connection with a 403. The caller kept that connection in its pool,
and was refused for as long as it went on asking. Writes went on, but every node seemed down to the balancer.
Now both ends give up any connection that is older than `ca.pem`.

By hand, we replaced the certificates and dropped the old authority under 4,000 writes a second from 6,000 scanners,
then killed a node and started it again. No answer was wrong, and no write on a clean link took over 75 ms.

## A lapsed token and a write in doubt

A node refuses a token before it looks at an id, so the refusal can't say what became of the write. The library
knew that for a resent write, but not for an expired one that it had turned into a look-up: there a lapsed token gave
`ErrInvalid`, "did nothing". Now any call with an id that meets `UNAUTHENTICATED` ends in `ErrUnknown`, or goes on
with a renewed token.

## Not done

- etcd's two ports demand a node's certificate, but have no lobby. A flood there can stall the catalog.
- The drill runs without TLS.
