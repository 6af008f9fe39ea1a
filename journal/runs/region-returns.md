# Why a write waited 3.6 s after a region's return

[The drill at 60,000 writes a second](quiet-machine.md#three-regions) had that wait over 15 s after the return. We suspected the returning node: its catching up, its checkpoint, its cold cache.

But 15 s is when the region's own clients begin to be judged. So we split each second's waits by region and by kind of client. Nearly all of the wait was in the backlog of the returning region's scanners, before the library had the write.
It depends on each client's rate and not on the cluster's: `--rate 9000 --clients 30` had a wait of 6.6 s on three cores. That drill still passed, as its shards were back too soon for those clients to count. It now always waits for them.

Each of the drill's scanners makes 47 requests a second, thirty times what one does in the standard load, and has four in flight. To have made up 25 s within 15 more, it needs answers in 32 ms on average.
At home its routes need 12 or 24 ms. But [it stayed abroad for 30 s](../going-home.md), where they need 24 or 36.
