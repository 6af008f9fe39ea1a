# Dials after an outage

The new client library made long outages cost far more: waits of up to 36 s across an outage of 15 s, where they had been 21 to 23.
Every hub server dialled all its owners at once, and the scanners' only connections waited behind those.
We could give the load generator's dialer a priority, or make the library dial less. We did the second: a client has no more
dials to owners under way than it has connections. The longest wait is 21 to 23 s again.

## How we knew

    waybill drill --secure --scenario outage --seed 50328 --nodes 9 --shards 2000 --rate 10000 --clients 4500 --window 1m --node-cpus 0-5 --load-cpus 6-7

These runs were on four 8-core virtual machines, whose host at times withheld half of the processors.
The load's two cores were full throughout each recovery, and the nodes' six were not. The load opens 10,000 connections, about 6,000 of them
from hub servers. In one recovery the new library opened about 16,000, and the old one about 12,000.

In the old library a dial to an owner took only a spare turn to shake hands. That rule was lost when [turns moved to the load generator](resending-on-evidence.md),
whose dialer can't tell one kind of dial from another. The scenario's third fault comes 8 to 10 s after the long outage, so a backlog that outlasts that waits for two recoveries.

| Longest wait across the 15 s outage | Seconds, in each run |
|---|---|
| `15bf6d6`, with the old library | 22.6, 21.4, 23.4, 21.3 |
| The new library | 21.7, 36.1, 34.6, 33.0, 22.0, 36.5, 26.9 |
| The generator gives each client one place in its queue (not kept) | 21.6, 21.2 |
| No more dials to owners than connections | 23.1, 21.4, 22.6 |
| That, and one place in the queue | 24.0, 24.3 |
| **That limit, and a client with no connection only dials** | 22.7, 21.4, 22.6, 21.1, 21.1, 21.5, 21.5 |
| All three | 21.5, 21.3, 21.6 |

The last change came from a profile. After each failed dial, a hub server went through its hundreds of waiting calls, and each found that there was no connection.
Mending the generator helped as much here, and less with the long outage alone (23.2 to 24.9 s, against 25.4 to 26.3, and 20.5 to 22.5 with the old library).
And a real fleet would still have had a handshake from each hub server to each node at once.

## What it costs, and what is left

- A hub server forwards for longer while its connections double. A dial to a dead machine takes one of its places for up to 5 s.
- One run each of `--scenario zone` passed, with waits of 0.14, 0.85 and 1.30 s, against 0.23, 0.87 and 1.03 before.
- Of 235 simulated crashes with room, 9 missed a limit, against 5 before. The longest wait was 0.39 s, against 0.34. That is too few to tell from chance.
- The scenario's short outages cost 2.5 to 6.1 s, where the old library's cost 2.5 to 4.1. In one run on a starved host a few writes waited 10.2 s.
  A dial that waits for a turn looks like one to a dead machine, so the library dials other nodes too, and gives it up after 5 s.
- Most of these runs showed no room, so the drill did not judge their waits. The calm spell begins while the hub servers still dial their owners, which fills the load's cores.

The tests missed this as the simulator's clients each have a processor, and no queue for turns.

## A handshake for each client, and no more

On 32 cores the scenario still took 26.9 s. A count of dials showed three more kinds of waste.

- **A secure node that is starting shook hands, and then hung up**, as it can't check a token until it knows the revocations. Each client paid twice, and the first time with the processors that the start needed.
  A client whose dials have failed now sends `Prefer: wait=3`, and the node keeps it until it serves. It is the client's choice, as one with other nodes to go to should not wait.
- **A hub server's other dials went on** after its first connection, ahead of scanners that had none. It now calls them off, and dials no owner for twice as long as that one took.
- **All hub servers sent 256 writes at once**, before the shards had owners. What could not be parked was refused, which made 1.45 attempts a write. [The window](less-in-flight.md) now begins at 8.

With 6,000 clients, a recovery now begins with 6,000 handshakes. The first command on this page gave 20.0 and 20.4 s with the first two changes, and 20.7 s between those without them.
A secure drill's calm spell now begins after 6 s in place of 2, so it no longer takes the first handshakes for a lack of room: its p99 went from 306 and 849 ms to 15.

## After 1.0.0

The hub servers that connected first had the quickest dials, so they waited least, and their eight other handshakes each went ahead of clients that had none.
All now wait 6 to 10 s. [The bug's page](bugs/outage-recovery-too-slow.md) has the runs.
