# Dialing by name

**Problem.** In the Helm chart nodes know each other by DNS names. Independent tests stopped a sound cluster [by a name server that was down](bugs/dns-outage-and-a-blip.md),
and kept a sound node "down" for good [by a name that was wrong for 4 s](bugs/stale-name-sticks-to-another-node.md). Reading the dialers showed a third: a look-up that takes 5 s, as when the first
name server is dead, was cancelled with each dial after 2 s, and so never ended. Five dialers each trusted a name in their own way.

**Choice.** One rule, in `base/byname`: a name is a hint, of which the latest answer counts. A look-up outlives its dial, only an answer replaces an answer, and a pooled connection ends once its name leads elsewhere.
With the name server mute and a blip of the network, the cluster used to take no write in the 40 s watched. It now takes one within a second.

| Option | Why not |
|---|---|
| Put IP addresses in the map | An edit needs the catalog, which needs the addresses. Behind NAT they differ by who asks. |
| Say in each request whom it is for | It mends only wrong names, and only on the peer port. `--join` and tools don't know whom they want. |
| Give pooled connections a lifetime | In a cluster of 1,000 nodes, each survey would pay for TLS handshakes. |
| Break every connection whose name has moved | A link has checked who answers, and is better proof than the name. A balancer's name may move with each look-up, which would break long copies. So a request on such a connection only says `Connection: close`. |
| Keep the answers on disk | It would help only a node that restarts during the outage. Not built. |

**etcd** takes no dialer for the links between its members. We could have given it a proxy by the environment, but that is an open proxy on loopback.
Its process gets a resolver that answers from the book instead. Go reads the hosts file before it asks that, so a name that vanishes from the hosts file is not remembered there.
A node reaches its own member by the address that it listens on, as that connection is kept for good.

**Two callers must not use an old answer.** `node do-without` and a node at a new address both conclude from a refused dial that nobody is there. They insist on the present answer, as before.
And a revocation counts as delivered only if the certificate that answers is that node's.

**Cost.** While a name is slow, a dial waits 50 ms for it. If it has also moved, one dial goes to the old address, and fails or is turned away.
