# What `bench/fleet/phases` printed, for 133,000 writes a second across three regions

8369 writes were sampled: p50 56.2 ms, p99 263.3. 75 were sent twice or left the fast path. The rest have a p99 of 259.8, and their quickest took 16.0.

| Phase, ms | Typical write | Slowest 1% | Median machine's mean | 90th | Last |
|---|--:|--:|--:|--:|--:|
| The generator is late | 0.7 | 4.2 | 0.6 | 1.6 | 6.4 |
| The library gathers and sends | 2.4 | 8.7 | 3.2 | 3.6 | 4.8 |
| The request is in transit | 7.9 | 136.8 | 6.9 | 11.6 | 26.8 |
| The request waits for a round | 1.5 | 13.0 | 1.4 | 3.3 | 6.2 |
| The rounds' own work | 3.8 | 18.8 | 0.8 | 2.8 | 5.7 |
| A forward or its reply is in transit | 2.4 | 2.6 | 10.4 | 15.5 | 15.9 |
| A forward or its reply waits for a round | 0.3 | 1.7 | 1.3 | 3.0 | 7.0 |
| The write waits for admission, the clock or the store | 0.1 | 63.7 | 1.0 | 6.3 | 6.3 |
| The entry is in transit | 8.5 | 25.5 | 10.5 | 13.9 | 17.2 |
| The entry waits for a round | 0.6 | 0.6 | 0.7 | 1.4 | 1.7 |
| The follower's sync waits to begin | 0.3 | 0.4 | 0.3 | 0.5 | 1.1 |
| The follower syncs | 0.8 | 1.7 | 0.9 | 1.4 | 2.4 |
| The sync's end waits for a round | 0.1 | 0.1 | 0.2 | 0.4 | 0.4 |
| The acknowledgement is in transit | 8.5 | 19.1 | 9.6 | 17.5 | 17.5 |
| The acknowledgement waits for a round | 1.8 | 13.3 | 1.9 | 7.1 | 7.1 |
| The owner waits for its own sync | 0.0 | 0.1 | 0.0 | 0.1 | 0.1 |
| The reply waits to be sent | 2.6 | 12.6 | 1.2 | 5.0 | 9.6 |
| The reply is in transit, and is read | 13.8 | 23.3 | 7.7 | 24.3 | 49.0 |

| Share of the wait, % | Typical write | Quickest 90% | Slowest 1% |
|---|--:|--:|--:|
| computing | 6.7 | 7.9 | 5.4 |
| in transit | 73.4 | 69.6 | 59.9 |
| on disk | 2.0 | 1.9 | 0.6 |
| waiting for a round | 7.7 | 9.2 | 8.3 |
| waiting for company | 8.9 | 9.4 | 6.2 |
| other waits | 1.3 | 2.0 | 19.6 |

| Storage machines | Least | Median | 90th | Most |
|---|--:|--:|--:|--:|
| Waybill's threads run, % | 14.2 | 21.1 | 27.1 | 33.4 |
| Other programs and the kernel run, % | 7.1 | 16.4 | 23.4 | 25.6 |
| Withheld, % | 0.5 | 15.1 | 45.5 | 52.9 |
| Idle, with the disk at work, % | 1.9 | 2.9 | 3.7 | 3.9 |
| Idle, % | 15.5 | 40.4 | 60.8 | 70.8 |
| Waybill's threads wait for a core, % | 1.2 | 12.0 | 28.7 | 36.0 |
| A core stands still, % of the time | 0.0 | 2.7 | 25.0 | 45.2 |
| The disk is busy, % | 16.3 | 22.5 | 25.0 | 25.1 |
| Written, MB a second | 14.2 | 16.0 | 17.3 | 19.7 |
| TCP packets a second | 21,566.7 | 97,462.3 | 191,195.0 | 208,066.5 |
| Of those resent | 0.1 | 2.7 | 8.5 | 53.1 |
| Traffic, MB a second | 34.0 | 55.1 | 89.6 | 90.8 |
| Gathering delay, ms | 0.0 | 3.7 | 9.7 | 19.8 |
| Pace of rounds, ms | 0.0 | 1.0 | 1.2 | 1.4 |
| Rounds a second | 252.3 | 1,763.3 | 3,671.0 | 4,953.9 |
| Rounds read clients, ms a second | 0.1 | 0.2 | 0.4 | 0.4 |
| Rounds read peers, ms a second | 3.9 | 45.7 | 73.5 | 78.9 |
| Rounds compute, ms a second | 229.6 | 443.5 | 678.3 | 696.4 |
| Rounds send to peers, ms a second | 24.6 | 83.1 | 106.6 | 106.7 |
| Rounds send to clients, ms a second | 2.2 | 4.1 | 5.6 | 6.6 |
| Clients' calls a second | 328.0 | 9,342.3 | 27,791.4 | 28,958.1 |
| Packets to peers a second | 891.7 | 3,743.7 | 5,206.3 | 6,918.4 |
| Syncs a second | 125.5 | 724.6 | 1,210.5 | 1,742.4 |
| Syncing, ms a second | 456.1 | 643.3 | 767.5 | 776.1 |

| Load machines | Least | Median | 90th | Most |
|---|--:|--:|--:|--:|
| Waybill's threads run, % | 19.9 | 22.5 | 24.6 | 25.5 |
| Other programs and the kernel run, % | 6.6 | 17.1 | 18.5 | 19.3 |
| Withheld, % | 0.3 | 15.6 | 29.9 | 53.6 |
| Idle, with the disk at work, % | 0.0 | 0.0 | 0.0 | 0.0 |
| Idle, % | 17.8 | 44.0 | 59.0 | 61.3 |
| Waybill's threads wait for a core, % | 7.0 | 16.6 | 21.4 | 36.0 |
| A core stands still, % of the time | 0.0 | 2.6 | 9.2 | 41.1 |
| The disk is busy, % | 0.0 | 0.0 | 0.0 | 0.0 |
| Written, MB a second | 0.0 | 0.0 | 0.0 | 0.0 |
| TCP packets a second | 57,828.1 | 69,525.2 | 70,966.8 | 72,228.0 |
| Of those resent | 1.7 | 4.6 | 10.1 | 18.1 |
| Traffic, MB a second | 15.6 | 16.8 | 17.0 | 17.2 |

| On the machine of the longest step | Slowest 1%, % | Typical, % |
|---|--:|--:|
| node: a core stood still for a third of the step | 89.2 | 1.1 |
| node: over 20% was withheld in that second | 6.0 | 22.7 |
| load: a core stood still for a third of the step | 4.8 | 3.7 |

| Machine | Of the slowest 1%, % | Withheld, % | Calls a second |
|---|--:|--:|--:|
| machine 3 | 69.9 | 52.9 | 27224 |
| machine 2 | 24.1 | 12.1 | 24647 |
| machine 20 | 4.8 | 53.6 | 0 |
| machine 4 | 1.2 | 15.1 | 19705 |

| Most withheld on its way in that second, tens of % | Writes, % | p50, ms | p99 |
|---|--:|--:|--:|
| 0 | 13.0 | 37.0 | 75.3 |
| 1 | 21.5 | 47.3 | 123.9 |
| 2 | 19.6 | 49.4 | 108.1 |
| 3 | 10.7 | 52.7 | 203.6 |
| 4 | 35.2 | 103.5 | 326.3 |

| The owner's machine is idle in that second, from % | Writes, % | p50, ms | p99 |
|---|--:|--:|--:|
| 10 | 2.4 | 153.6 | 402.2 |
| 15 | 16.1 | 125.7 | 366.4 |
| 20 | 7.0 | 82.9 | 199.0 |
| 25 | 14.0 | 70.9 | 264.0 |
| 30 | 9.5 | 53.7 | 142.4 |
| 35 | 50.9 | 42.6 | 114.6 |

| Forwarded | Writes, % | p50, ms | p99 |
|---|--:|--:|--:|
| False | 89.0 | 54.2 | 264.0 |
| True | 11.0 | 68.3 | 212.7 |

| By owner, ms | Median machine | 90th | Last |
|---|--:|--:|--:|
| p50 | 49.3 | 123.8 | 123.8 |
| p99 | 189.5 | 371.4 | 371.4 |

| By load machine, ms | Median machine | 90th | Last |
|---|--:|--:|--:|
| p50 | 49.9 | 72.8 | 89.3 |
| p99 | 264.0 | 306.0 | 326.3 |
