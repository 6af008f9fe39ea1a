# Links between nodes

A link between nodes must tell a dead process from a cut network and from a slow receiver, as each needs another response. We compared leaving it to TCP, Linux's `TCP_USER_TIMEOUT`, and watching the kernel's own state of the connection.
We chose the last. Traffic flows again 0.17 s after a cut heals, against 1.5 s with TCP alone, and unlike the socket option it does not drop a receiver that is only slow.

## The problem

Raft repairs lost packets, so a link need not be reliable. It must be cheap, and
tell three troubles apart:

- the other **process died**: say so at once, so that failover need not wait;
- the **network is cut**: say nothing, and carry traffic soon after it heals;
- the **receiver is slow**: keep the link, and push back.

## A cut, or a slow receiver

`BenchmarkHeal` cuts a busy link for 0.1 to 4 s, with a socket filter that drops
everything, and times the first packet after the heal:

    go test ./internal/transport/peer -run '^$' -bench Heal -benchtime 15x

| Way | Mean | Worst | A blocked receiver |
|---|---|---|---|
| leave it to TCP | 1,523 ms | 3,378 ms | not run |
| `TCP_USER_TIMEOUT` of 500 ms, overlapping dials | 129 ms | 240 ms | **loses its link** |
| watch `TCP_INFO`, one dial at a time | 414 ms | 966 ms | not run |
| **watch `TCP_INFO`, overlapping dials** | 166 ms | 244 ms | keeps its link |

The first three rows were edits of a line or two to 66fd847, and were never
committed: `readTCPState` reporting nothing; that, with the socket option set in
`connect`; and `connect` starting no second attempt.

`TCP_USER_TIMEOUT` is the obvious tool, but Linux also applies it to a shut
window, so both slow-receiver tests fail with it. Instead a timer, which runs
only while bytes are outstanding, asks the kernel whether the other machine owes
an answer, and resets the connection after half a second plus four round trips.

Giving up is only half of it. A lost SYN is repeated after a second, so one dial
at a time leaves the link dead for up to that long. A new attempt now starts
every 250 ms beside those still waiting. The second comes after 20 ms, since
[a dying process can drop a SYN](failover.md#why-the-news-was-late).

**A wrong guess.** The first watchdog took one unanswered window probe for
silence, and dropped a healthy, blocked receiver after 1.4 s. The kernel's
counters showed why: Linux answers such probes at most every 500 ms
(`tcp_invalid_ratelimit`), and the second probe comes 400 ms after the first.
It now takes two unanswered probes.

A reset discards what the kernel still holds, and packets that have waited half
a second for a connection are dropped. So a long outage leaves no backlog.

## Gone

The sender keeps a read pending on its connection, and the receiver is reading
anyway. When either sees a break, it dials at once, and a refusal or reset means
that the process is gone. From `kill -9` until both kinds of neighbour know takes
0.5 ms on loopback, and 2.7 ms at worst in 500 (`-bench Gone -benchtime 500x`).
A link that is closed as unused says goodbye first, so nobody dials.

Reading the first version showed a way to a false alarm. A node waking from a
pause finds abandoned handshakes in its backlog, and each displaced the sender's
newest connection, perhaps in mid-handshake, where a reset means death. Now a
connection displaces another only once its own handshake is complete.

## One link for both directions

At first each direction had its own connection. TCP then acknowledged two packets in three with a packet of its own, as nothing else went that way.
Now a node sends on the link that the other has dialed, and [a small machine handles a fifth fewer packets](small-machines.md).

Two nodes often dial at once. The one with the higher id then says goodbye on its own link, waits for the hang-up, and goes on with the other's, so nothing is lost or overtaken.
A dialer says in its handshake that it takes packets, and one that does not, such as an older program, is dialed as before.

**A bug on the way.** Giving way first ended as an unused link does, which clears the suspicion that the other process has died. If it died in that moment, nobody was told.
The new test of sharing met that once in three runs.

## Cost

A packet passes through one goroutine on its way out, and none besides the reader
on its way in. Whatever queued up during a write goes into the next: bursts of
100 packets of 1 kB go out about 90 at a time, for 2.5 µs a packet from end to end
(`-bench Burst`). Large buffers are borrowed only while a link is busy, and an
idle link takes 21 kB for both ends together (`-bench IdleLink -benchtime 500x`).

## Limits

- A receiver that takes nothing for about 5 s loses its link. After a shorter pause it
  gets all that was queued, up to 32 MiB in the queue and as much being written. At first
  the link was kept for 30 s. But TCP probes a shut window ever more rarely, and an audit
  found a node cut off for 12 s after a 20 s pause and a cut of a tenth of a second, in
  which its window update was lost. It is now back in 0.2 s (`waybill drill --scenario zombie --shards 2000 --rate 20000`).
- Outside Linux there is no watchdog.
- The watchdog has not been tried under packet loss or long round trips.
