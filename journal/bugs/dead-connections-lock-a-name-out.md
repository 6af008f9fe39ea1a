# dead-connections-lock-a-name-out

**State.** Fixed, on Linux. 1.1.0 has it.

**Found by** an independent test that dropped a client's connections in silence, as a NAT or a change of network does.

**How it showed.** A Python client followed 15 feeds and wrote, which is within its token's 16 connections. After the third loss, its write waited on a healthy, idle cluster.

**Cause.** Each node counted the dead connections for about two minutes, until TCP's keep-alive or the idle time-out ended them, and refused the live ones.

**Fix.** When a name is refused a connection, the node has the kernel ask each of that name's others once a second, for 5 s. It closes those that were silent for the last 4. In the same test the three writes took 10, 10 and 15 s, of which 10 are the library's own time-out.
The refusal also said to retry the same id, to a client that may never have sent one. It now names the limit, and what to do about it.

**Not chosen.** To close the oldest connection for each new one needs no waiting, but a name with 17 live ones would then break one after another for ever. A short keep-alive for all would keep every scanner's radio awake.

**Cost.** While its name is at its limit, a device that is out of reach for 4 s loses its connections.

**Test.** `TestDeadConnectionsMakeRoomAndIdleOnesStay` in `internal/transport/server`, which silences connections with a socket filter.
