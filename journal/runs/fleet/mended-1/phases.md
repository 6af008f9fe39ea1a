63915 writes were sampled: p50 17.9 ms, p99 151.1. 2214 were sent twice or left the fast path. The rest have a p99 of 143.0, and their quickest took 4.4.

| Phase, ms | Typical write | Slowest 1% | Median machine's mean | 90th | Last |
|---|--:|--:|--:|--:|--:|
| The generator is late | 0.5 | 62.1 | 0.6 | 4.5 | 10.2 |
| The library gathers and sends | 0.1 | 35.7 | 0.2 | 1.1 | 6.7 |
| The request is in transit | 1.7 | 101.2 | 3.3 | 5.5 | 15.1 |
| The request waits for a round | 1.5 | 14.0 | 1.7 | 2.6 | 7.9 |
| The rounds' own work | 3.3 | 12.3 | 0.9 | 1.3 | 3.1 |
| A forward or its reply is in transit | 0.2 | 1.8 | 2.0 | 2.9 | 14.6 |
| A forward or its reply waits for a round | 0.2 | 1.3 | 1.4 | 1.9 | 5.3 |
| The write waits for admission, the clock or the store | 0.1 | 26.8 | 0.1 | 0.9 | 13.4 |
| The entry is in transit | 1.2 | 6.8 | 1.4 | 1.8 | 9.9 |
| The entry waits for a round | 1.2 | 1.4 | 1.2 | 1.4 | 1.9 |
| The follower's sync waits to begin | 0.2 | 0.4 | 0.2 | 0.3 | 0.5 |
| The follower syncs | 0.8 | 1.0 | 0.8 | 1.1 | 1.6 |
| The sync's end waits for a round | 1.1 | 1.1 | 1.1 | 1.2 | 1.3 |
| The acknowledgement is in transit | 1.1 | 3.9 | 1.2 | 1.6 | 3.7 |
| The acknowledgement waits for a round | 1.3 | 7.5 | 1.5 | 2.2 | 5.2 |
| The owner waits for its own sync | 0.0 | 0.5 | 0.0 | 0.1 | 0.7 |
| The reply waits to be sent | 0.8 | 5.0 | 0.9 | 1.3 | 5.4 |
| The reply is in transit, and is read | 2.4 | 146.5 | 2.5 | 14.6 | 37.5 |

| Share of the wait, % | Typical write | Quickest 90% | Slowest 1% |
|---|--:|--:|--:|
| computing | 18.8 | 18.5 | 2.9 |
| in transit | 37.0 | 38.9 | 60.6 |
| on disk | 5.9 | 5.7 | 0.4 |
| waiting for a round | 29.9 | 28.6 | 5.9 |
| waiting for company | 5.0 | 4.9 | 9.5 |
| other waits | 3.4 | 3.4 | 20.7 |

| Storage machines | Least | Median | 90th | Most |
|---|--:|--:|--:|--:|
| Waybill's threads run, % | 16.7 | 19.1 | 21.6 | 23.6 |
| Other programs and the kernel run, % | 17.3 | 40.4 | 44.2 | 46.9 |
| Withheld, % | 0.8 | 6.6 | 16.1 | 39.9 |
| Idle, with the disk at work, % | 2.3 | 3.0 | 4.0 | 5.0 |
| Idle, % | 19.7 | 30.2 | 35.3 | 39.3 |
| Waybill's threads wait for a core, % | 22.2 | 37.0 | 45.4 | 57.1 |
| A core stands still, % of the time | 0.2 | 1.4 | 3.5 | 12.8 |
| The disk is busy, % | 7.4 | 9.7 | 12.5 | 19.0 |
| Written, MB a second | 4.5 | 5.1 | 5.4 | 5.7 |
| TCP packets a second | 17,467.0 | 53,875.6 | 61,369.2 | 83,269.9 |
| Of those resent | 2.7 | 8.1 | 11.5 | 22.1 |
| Traffic, MB a second | 9.4 | 17.7 | 19.6 | 24.6 |
| Gathering delay, ms | 4.7 | 10.3 | 14.2 | 18.1 |
| Pace of rounds, ms | 2.0 | 2.4 | 2.5 | 2.7 |
| Rounds a second | 239.5 | 347.5 | 434.4 | 742.3 |
| Rounds read clients, ms a second | 11.8 | 42.1 | 50.0 | 68.2 |
| Rounds read peers, ms a second | 25.3 | 49.9 | 60.0 | 72.1 |
| Rounds compute, ms a second | 124.1 | 175.5 | 217.1 | 279.4 |
| Rounds send to peers, ms a second | 89.5 | 141.6 | 166.9 | 184.3 |
| Rounds send to clients, ms a second | 13.7 | 66.0 | 83.1 | 108.5 |
| Clients' calls a second | 244.3 | 2,459.9 | 2,946.0 | 5,695.0 |
| Packets to peers a second | 1,160.3 | 2,430.8 | 2,715.0 | 2,894.4 |
| Syncs a second | 205.1 | 323.6 | 367.9 | 443.4 |
| Syncing, ms a second | 245.4 | 343.9 | 424.0 | 576.2 |

| Load machines | Least | Median | 90th | Most |
|---|--:|--:|--:|--:|
| Waybill's threads run, % | 19.3 | 20.4 | 21.3 | 22.8 |
| Other programs and the kernel run, % | 18.8 | 25.3 | 27.6 | 29.0 |
| Withheld, % | 2.1 | 8.7 | 18.7 | 32.8 |
| Idle, with the disk at work, % | 0.0 | 0.0 | 0.0 | 0.0 |
| Idle, % | 28.5 | 45.4 | 50.6 | 50.8 |
| Waybill's threads wait for a core, % | 21.8 | 25.2 | 31.4 | 35.8 |
| A core stands still, % of the time | 0.0 | 0.7 | 8.0 | 14.5 |
| The disk is busy, % | 0.0 | 0.0 | 0.0 | 0.1 |
| Written, MB a second | 0.0 | 0.0 | 0.5 | 1.4 |
| TCP packets a second | 90,858.5 | 95,855.3 | 96,445.5 | 96,616.5 |
| Of those resent | 2.8 | 7.0 | 85.2 | 129.2 |
| Traffic, MB a second | 18.8 | 18.9 | 19.0 | 19.5 |

| On the machine of the longest step | Slowest 1%, % | Typical, % |
|---|--:|--:|
| load: a core stood still for a third of the step | 68.1 | 0.1 |
| node: over 20% was withheld in that second | 13.6 | 4.9 |
| node: a core stood still for a third of the step | 9.9 | 0.5 |
| load: over 20% was withheld in that second | 5.7 | 7.8 |
| node: a checkpoint or a collection ran | 1.1 | 4.5 |
| none of those | 0.8 | 78.5 |
| node: over 1.5 times the usual calls | 0.8 | 3.5 |

| Machine | Of the slowest 1%, % | Withheld, % | Calls a second |
|---|--:|--:|--:|
| machine 140 | 21.7 | 18.5 | 0 |
| machine 147 | 16.7 | 15.5 | 0 |
| machine 123 | 12.6 | 32.8 | 0 |
| machine 136 | 12.3 | 18.7 | 0 |
| machine 45 | 5.7 | 11.1 | 3086 |
| machine 124 | 2.9 | 15.4 | 0 |
| machine 137 | 2.3 | 12.8 | 0 |
| machine 88 | 1.9 | 18.6 | 1898 |
| machine 133 | 1.8 | 3.6 | 0 |
| machine 30 | 1.8 | 16.8 | 2733 |

| Most withheld on its way in that second, tens of % | Writes, % | p50, ms | p99 |
|---|--:|--:|--:|
| 0 | 45.7 | 14.8 | 41.8 |
| 1 | 28.3 | 18.9 | 73.3 |
| 2 | 11.2 | 22.3 | 113.3 |
| 3 | 6.6 | 27.4 | 158.0 |
| 4 | 8.1 | 46.6 | 1,100.0 |

| The owner's machine is idle in that second, from % | Writes, % | p50, ms | p99 |
|---|--:|--:|--:|
| 0 | 0.0 | 128.0 | 1,025.7 |
| 5 | 0.5 | 82.9 | 801.5 |
| 10 | 2.5 | 42.7 | 255.9 |
| 15 | 6.1 | 30.0 | 169.4 |
| 20 | 12.7 | 23.2 | 126.4 |
| 25 | 20.3 | 19.1 | 111.3 |
| 30 | 23.0 | 16.6 | 116.1 |
| 35 | 34.8 | 14.7 | 111.9 |

| Forwarded | Writes, % | p50, ms | p99 |
|---|--:|--:|--:|
| False | 88.2 | 16.9 | 144.4 |
| True | 11.8 | 25.0 | 139.6 |

| By owner, ms | Median machine | 90th | Last |
|---|--:|--:|--:|
| p50 | 17.5 | 21.5 | 38.7 |
| p99 | 132.7 | 228.3 | 742.4 |

| By load machine, ms | Median machine | 90th | Last |
|---|--:|--:|--:|
| p50 | 17.3 | 20.5 | 28.7 |
| p99 | 87.2 | 370.8 | 1,358.2 |
