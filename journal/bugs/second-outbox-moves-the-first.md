# second-outbox-moves-the-first

**State.** Fixed. It was in Java, Python and TypeScript, and was never released. Each of Go's outboxes has a client of its own.

**Found by** reading the libraries, and shown on real nodes by an independent test of them.

**How it showed.** A program opened two outboxes on one client, and their files remembered different clusters. The first outbox's backlog went to the second one's cluster, and its file then remembered that.
Likewise a file that had lain idle since before a restore took the other outbox back to the cluster that was given up.

**Cause.** A file remembers its cluster, but the client holds that fact while it is open, and each outbox overwrote it.

**Fix.** Once a client has an outbox and a cluster, a further file moves it only if that file has been with the client's cluster, and has followed a restore since. A file that has no cluster in common with the client is refused at its opening.
The error says to give each outbox its own client, and the file is left as it was. Naming a cluster in the client's settings still moves all its outboxes there.

**Cost.** None in daily use.

**Test.** The case `outboxes-share-a-client` in `clients/conformance`.
