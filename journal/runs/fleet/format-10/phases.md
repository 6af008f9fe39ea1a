132291 writes were sampled: p50 18.3 ms, p99 120.1. 1381 were sent twice or left the fast path. The rest have a p99 of 114.9, and their quickest took 4.2.

| Phase, ms | Typical write | Slowest 1% | Median machine's mean | 90th | Last |
|---|--:|--:|--:|--:|--:|
| The generator is late | 0.5 | 0.5 | 0.4 | 0.7 | 1.0 |
| The library gathers and sends | 0.1 | 12.3 | 0.2 | 0.4 | 0.4 |
| The request is in transit | 1.3 | 17.4 | 1.9 | 3.0 | 9.7 |
| The request waits for a round | 1.7 | 38.1 | 2.2 | 4.0 | 15.1 |
| The rounds' own work | 4.0 | 55.7 | 1.2 | 2.0 | 6.2 |
| A forward or its reply is in transit | 0.2 | 3.1 | 2.2 | 3.1 | 5.8 |
| A forward or its reply waits for a round | 0.3 | 4.7 | 1.7 | 2.9 | 10.4 |
| The write waits for admission, the clock or the store | 0.3 | 33.9 | 0.4 | 1.5 | 23.4 |
| The entry is in transit | 1.2 | 11.1 | 1.5 | 2.0 | 4.5 |
| The entry waits for a round | 1.2 | 2.4 | 1.2 | 1.7 | 3.6 |
| The follower's sync waits to begin | 0.2 | 0.8 | 0.3 | 0.4 | 0.9 |
| The follower syncs | 0.9 | 1.6 | 0.9 | 1.2 | 2.0 |
| The sync's end waits for a round | 1.1 | 1.1 | 1.1 | 1.3 | 1.4 |
| The acknowledgement is in transit | 1.1 | 7.2 | 1.3 | 2.2 | 6.1 |
| The acknowledgement waits for a round | 1.4 | 22.7 | 1.9 | 3.7 | 11.1 |
| The owner waits for its own sync | 0.0 | 2.6 | 0.1 | 0.3 | 6.0 |
| The reply waits to be sent | 0.9 | 20.1 | 1.2 | 2.4 | 7.9 |
| The reply is in transit, and is read | 1.8 | 6.5 | 1.8 | 3.2 | 5.5 |

| Share of the wait, % | Typical write | Quickest 90% | Slowest 1% |
|---|--:|--:|--:|
| computing | 21.7 | 21.8 | 23.0 |
| in transit | 31.1 | 32.2 | 18.8 |
| on disk | 6.0 | 5.8 | 2.1 |
| waiting for a round | 31.1 | 30.6 | 28.5 |
| waiting for company | 5.8 | 5.6 | 13.4 |
| other waits | 4.4 | 4.0 | 14.2 |

| Storage machines | Least | Median | 90th | Most |
|---|--:|--:|--:|--:|
| Waybill's threads run, % | 15.7 | 20.5 | 23.0 | 27.6 |
| Other programs and the kernel run, % | 25.0 | 43.2 | 46.2 | 47.7 |
| Withheld, % | 0.9 | 4.7 | 9.0 | 23.7 |
| Idle, with the disk at work, % | 1.8 | 2.8 | 4.7 | 6.1 |
| Idle, % | 10.8 | 30.0 | 38.3 | 44.0 |
| Waybill's threads wait for a core, % | 19.5 | 37.6 | 49.7 | 70.5 |
| A core stands still, % of the time | 0.1 | 2.1 | 5.6 | 15.9 |
| The disk is busy, % | 6.0 | 9.4 | 12.5 | 18.9 |
| Written, MB a second | 4.1 | 4.7 | 4.9 | 5.8 |
| TCP packets a second | 16,671.1 | 55,788.0 | 64,979.5 | 79,667.6 |
| Of those resent | 0.9 | 7.8 | 14.0 | 37.5 |
| Traffic, MB a second | 8.3 | 18.5 | 20.7 | 21.5 |
| Gathering delay, ms | 2.8 | 11.7 | 17.0 | 24.6 |
| Pace of rounds, ms | 1.7 | 2.4 | 2.6 | 2.9 |
| Rounds a second | 136.7 | 348.5 | 428.5 | 1,160.9 |
| Rounds read clients, ms a second | 12.6 | 43.6 | 54.7 | 62.1 |
| Rounds read peers, ms a second | 22.6 | 53.3 | 65.7 | 83.0 |
| Rounds compute, ms a second | 115.2 | 199.0 | 255.1 | 348.4 |
| Rounds send to peers, ms a second | 63.0 | 147.0 | 188.1 | 229.7 |
| Rounds send to clients, ms a second | 15.1 | 72.3 | 92.3 | 101.7 |
| Clients' calls a second | 173.8 | 2,633.2 | 3,282.6 | 5,409.7 |
| Packets to peers a second | 1,099.0 | 2,247.2 | 2,732.3 | 2,917.9 |
| Syncs a second | 124.1 | 315.6 | 367.7 | 613.4 |
| Syncing, ms a second | 219.7 | 336.1 | 400.1 | 568.2 |

| Load machines | Least | Median | 90th | Most |
|---|--:|--:|--:|--:|
| Waybill's threads run, % | 19.0 | 22.0 | 23.4 | 24.3 |
| Other programs and the kernel run, % | 24.3 | 28.4 | 31.3 | 31.8 |
| Withheld, % | 0.3 | 2.4 | 7.5 | 14.3 |
| Idle, with the disk at work, % | 0.0 | 0.0 | 0.0 | 0.0 |
| Idle, % | 37.2 | 46.8 | 52.5 | 53.7 |
| Waybill's threads wait for a core, % | 18.9 | 25.0 | 30.4 | 32.1 |
| A core stands still, % of the time | 0.0 | 0.0 | 0.2 | 0.5 |
| The disk is busy, % | 0.0 | 0.0 | 0.1 | 0.1 |
| Written, MB a second | 0.2 | 0.6 | 1.0 | 1.0 |
| TCP packets a second | 94,043.7 | 96,874.7 | 97,407.6 | 97,445.4 |
| Of those resent | 2.5 | 2.9 | 5.6 | 13.0 |
| Traffic, MB a second | 19.2 | 19.4 | 19.4 | 20.0 |

| On the machine of the longest step | Slowest 1%, % | Typical, % |
|---|--:|--:|
| node: a core stood still for a third of the step | 38.0 | 1.3 |
| node: over 20% was withheld in that second | 31.5 | 0.9 |
| none of those | 20.9 | 86.8 |
| node: a checkpoint or a collection ran | 6.3 | 4.3 |
| node: over 1.5 times the usual calls | 2.9 | 5.2 |
| load: a checkpoint or a collection ran | 0.2 | 0.2 |
| load: a core stood still for a third of the step | 0.1 | 0.0 |
| load: over 20% was withheld in that second | 0.1 | 1.3 |

| Machine | Of the slowest 1%, % | Withheld, % | Calls a second |
|---|--:|--:|--:|
| machine 79 | 24.1 | 18.8 | 5348 |
| machine 84 | 17.3 | 9.4 | 2860 |
| machine 40 | 6.8 | 14.6 | 2037 |
| machine 89 | 3.4 | 10.0 | 2832 |
| machine 45 | 2.4 | 10.7 | 3986 |
| machine 39 | 2.3 | 7.6 | 2271 |
| machine 52 | 2.1 | 8.7 | 608 |
| machine 1 | 1.9 | 8.4 | 2910 |
| machine 70 | 1.8 | 4.8 | 2042 |
| machine 93 | 1.8 | 9.0 | 1711 |

| Most withheld on its way in that second, tens of % | Writes, % | p50, ms | p99 |
|---|--:|--:|--:|
| 0 | 67.6 | 15.8 | 50.5 |
| 1 | 27.3 | 27.0 | 127.1 |
| 2 | 4.2 | 32.3 | 725.5 |
| 3 | 0.5 | 29.1 | 312.2 |
| 4 | 0.2 | 47.4 | 661.6 |

| The owner's machine is idle in that second, from % | Writes, % | p50, ms | p99 |
|---|--:|--:|--:|
| 0 | 0.4 | 162.5 | 1,096.3 |
| 5 | 2.0 | 67.5 | 626.3 |
| 10 | 5.5 | 41.1 | 169.0 |
| 15 | 11.3 | 28.5 | 101.2 |
| 20 | 17.8 | 21.9 | 70.1 |
| 25 | 20.0 | 18.1 | 55.6 |
| 30 | 17.8 | 15.8 | 49.1 |
| 35 | 25.2 | 13.6 | 43.7 |

| Forwarded | Writes, % | p50, ms | p99 |
|---|--:|--:|--:|
| False | 88.1 | 17.2 | 112.5 |
| True | 11.9 | 26.1 | 130.2 |

| By owner, ms | Median machine | 90th | Last |
|---|--:|--:|--:|
| p50 | 18.5 | 28.1 | 51.6 |
| p99 | 74.8 | 179.9 | 982.4 |

| By load machine, ms | Median machine | 90th | Last |
|---|--:|--:|--:|
| p50 | 17.7 | 20.0 | 24.7 |
| p99 | 114.2 | 127.6 | 128.0 |
