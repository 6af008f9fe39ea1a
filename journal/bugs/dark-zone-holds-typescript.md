# dark-zone-holds-typescript

**State.** Fixed in Python, TypeScript and Java. 1.3.0 has it. The Go library never had it.

**Found by** an independent test of the clients, with nine nodes of which one zone had lost its power.

**How it showed.** Of 120 new TypeScript clients, over 40 waited 10 s or more, and some waited 20 s or failed after 30 s. Python's waited up to 9 s.
Clients that were already connected when the zone went dark waited up to 18 s in Python and 20 s in TypeScript.

**Cause.** The three libraries learned that a machine was dark only by waiting, and tried their addresses one by one. A connected client waited 10 s for its answer.
Each further dark address then cost 3 s in Python and Java, and 10 s in TypeScript, which had no limit of its own for a dial. The long waits of connected clients are just such sums.

**Fix.** A machine that runs accepts a TCP connection, however busy its node is. So an exchange on which nothing has moved for 2 s dials its address anew.
If that dial is not accepted within 1.25 s, the library dials the other addresses in turn, for half a second each. It moves to the first that accepts, after one more dial has shown that the old address is still dark.
The rule covers a first dial too. It is in `link.py` and `channel.py`, in `dark.ts`, and in `LightSearch.java`.

| Option | Why it was not chosen |
|---|---|
| A limit of 3 s for TypeScript's dial | A connected client would still wait 10 s, and then 3 s for each dark address. |
| A shorter limit for silence | A node keeps a request for seconds during a failover or an overload, and a second copy only adds to its load. |
| `TCP_USER_TIMEOUT` | Node and Java can't set it. It also fires when the device's own link is down. |
| Asking `/livez` | Each question would cost a TLS handshake at a node that may be overloaded. |

**Cost.** An exchange that is 2 s late costs one TCP connection, on which nothing is sent, unless that address has answered something else meanwhile.

**Left.** A node that hangs on a running machine, or a dark one behind a gateway, still costs 10 s. Where a round trip takes over half a second, no quick dial succeeds, and the waits are as before.

**Test.** The case `dark-machines` of the conformance suite. A connected client's write takes 3.8 s there in each of the three languages.
