131442 writes were sampled: p50 17.9 ms, p99 82.1. 1017 were sent twice or left the fast path. The rest have a p99 of 79.5, and their quickest took 4.7.

| Phase, ms | Typical write | Slowest 1% | Median machine's mean | 90th | Last |
|---|--:|--:|--:|--:|--:|
| The generator is late | 0.5 | 2.0 | 0.5 | 0.8 | 1.0 |
| The library gathers and sends | 0.1 | 1.7 | 0.1 | 0.3 | 0.3 |
| The request is in transit | 1.7 | 16.3 | 2.3 | 3.0 | 9.2 |
| The request waits for a round | 1.6 | 17.7 | 1.9 | 2.9 | 10.5 |
| The rounds' own work | 3.7 | 27.2 | 1.1 | 1.6 | 2.8 |
| A forward or its reply is in transit | 0.2 | 4.0 | 2.0 | 2.8 | 6.7 |
| A forward or its reply waits for a round | 0.2 | 3.3 | 1.6 | 2.1 | 5.2 |
| The write waits for admission, the clock or the store | 0.2 | 7.1 | 0.3 | 1.0 | 4.4 |
| The entry is in transit | 1.2 | 6.5 | 1.4 | 1.8 | 4.5 |
| The entry waits for a round | 1.2 | 1.7 | 1.2 | 1.4 | 3.9 |
| The follower's sync waits to begin | 0.2 | 0.5 | 0.2 | 0.3 | 1.5 |
| The follower syncs | 0.8 | 1.3 | 0.8 | 1.1 | 4.1 |
| The sync's end waits for a round | 1.1 | 1.2 | 1.1 | 1.2 | 1.7 |
| The acknowledgement is in transit | 1.2 | 4.7 | 1.2 | 1.6 | 5.6 |
| The acknowledgement waits for a round | 1.4 | 10.4 | 1.6 | 2.3 | 9.4 |
| The owner waits for its own sync | 0.0 | 1.3 | 0.0 | 0.1 | 1.1 |
| The reply waits to be sent | 0.9 | 8.3 | 1.0 | 1.5 | 5.3 |
| The reply is in transit, and is read | 1.8 | 12.0 | 1.9 | 3.2 | 4.6 |

| Share of the wait, % | Typical write | Quickest 90% | Slowest 1% |
|---|--:|--:|--:|
| computing | 20.9 | 21.0 | 21.4 |
| in transit | 33.6 | 34.6 | 34.2 |
| on disk | 5.7 | 5.6 | 2.5 |
| waiting for a round | 30.3 | 29.9 | 26.9 |
| waiting for company | 5.5 | 5.2 | 7.9 |
| other waits | 4.0 | 3.7 | 7.2 |

| Storage machines | Least | Median | 90th | Most |
|---|--:|--:|--:|--:|
| Waybill's threads run, % | 15.2 | 19.9 | 22.3 | 23.9 |
| Other programs and the kernel run, % | 12.5 | 42.7 | 45.5 | 47.3 |
| Withheld, % | 1.1 | 5.2 | 9.4 | 60.5 |
| Idle, with the disk at work, % | 2.1 | 2.9 | 3.9 | 6.6 |
| Idle, % | 7.3 | 29.4 | 36.5 | 46.2 |
| Waybill's threads wait for a core, % | 17.3 | 36.9 | 44.6 | 72.3 |
| A core stands still, % of the time | 0.0 | 2.1 | 4.2 | 20.2 |
| The disk is busy, % | 6.4 | 9.0 | 12.0 | 29.6 |
| Written, MB a second | 3.5 | 4.6 | 4.8 | 5.1 |
| TCP packets a second | 11,905.8 | 55,885.6 | 60,991.6 | 70,085.0 |
| Of those resent | 1.5 | 6.5 | 9.7 | 24.6 |
| Traffic, MB a second | 7.3 | 18.0 | 19.4 | 21.5 |
| Gathering delay, ms | 2.1 | 11.4 | 14.9 | 26.0 |
| Pace of rounds, ms | 1.9 | 2.4 | 2.5 | 3.0 |
| Rounds a second | 162.2 | 339.6 | 392.8 | 751.3 |
| Rounds read clients, ms a second | 1.7 | 48.4 | 56.3 | 62.5 |
| Rounds read peers, ms a second | 32.9 | 55.9 | 65.8 | 76.6 |
| Rounds compute, ms a second | 101.0 | 194.2 | 242.9 | 269.1 |
| Rounds send to peers, ms a second | 74.3 | 150.3 | 176.0 | 191.5 |
| Rounds send to clients, ms a second | 5.9 | 76.7 | 91.5 | 101.8 |
| Clients' calls a second | 9.6 | 2,614.3 | 3,002.1 | 4,083.6 |
| Packets to peers a second | 677.7 | 2,348.6 | 2,747.3 | 2,883.3 |
| Syncs a second | 95.2 | 318.2 | 362.3 | 417.2 |
| Syncing, ms a second | 231.7 | 323.7 | 390.1 | 815.8 |

| Load machines | Least | Median | 90th | Most |
|---|--:|--:|--:|--:|
| Waybill's threads run, % | 21.6 | 22.7 | 23.8 | 24.0 |
| Other programs and the kernel run, % | 25.4 | 27.9 | 29.9 | 31.3 |
| Withheld, % | 0.8 | 3.3 | 8.7 | 14.8 |
| Idle, with the disk at work, % | 0.0 | 0.0 | 0.0 | 0.0 |
| Idle, % | 38.2 | 45.2 | 49.8 | 50.8 |
| Waybill's threads wait for a core, % | 21.8 | 26.2 | 28.1 | 30.0 |
| A core stands still, % of the time | 0.0 | 0.1 | 0.9 | 2.0 |
| The disk is busy, % | 0.0 | 0.0 | 0.0 | 0.1 |
| Written, MB a second | 0.2 | 0.6 | 1.0 | 1.0 |
| TCP packets a second | 93,713.0 | 95,888.2 | 96,342.6 | 96,440.8 |
| Of those resent | 1.4 | 2.0 | 5.6 | 43.8 |
| Traffic, MB a second | 18.1 | 18.2 | 18.2 | 18.8 |

| On the machine of the longest step | Slowest 1%, % | Typical, % |
|---|--:|--:|
| node: a core stood still for a third of the step | 41.8 | 0.8 |
| none of those | 21.1 | 89.3 |
| node: over 20% was withheld in that second | 20.8 | 1.3 |
| node: a checkpoint or a collection ran | 6.6 | 4.2 |
| load: a core stood still for a third of the step | 3.8 | 0.0 |
| node: over 1.5 times the usual calls | 3.7 | 3.3 |
| load: over 20% was withheld in that second | 1.5 | 1.1 |
| load: a checkpoint or a collection ran | 0.6 | 0.1 |

| Machine | Of the slowest 1%, % | Withheld, % | Calls a second |
|---|--:|--:|--:|
| machine 79 | 17.8 | 12.2 | 3678 |
| machine 22 | 10.4 | 15.4 | 697 |
| machine 45 | 6.4 | 7.4 | 4081 |
| machine 119 | 3.9 | 3.9 | 3984 |
| machine 132 | 3.4 | 1.9 | 0 |
| machine 0 | 2.9 | 5.6 | 2150 |
| machine 54 | 2.2 | 7.4 | 2456 |
| machine 85 | 2.1 | 5.3 | 2717 |
| machine 41 | 1.9 | 4.1 | 2271 |
| machine 139 | 1.8 | 14.8 | 0 |

| Most withheld on its way in that second, tens of % | Writes, % | p50, ms | p99 |
|---|--:|--:|--:|
| 0 | 68.7 | 16.2 | 47.7 |
| 1 | 25.3 | 22.9 | 91.8 |
| 2 | 3.6 | 26.8 | 249.3 |
| 3 | 1.7 | 28.5 | 143.9 |
| 4 | 0.7 | 34.3 | 180.1 |

| The owner's machine is idle in that second, from % | Writes, % | p50, ms | p99 |
|---|--:|--:|--:|
| 0 | 0.1 | 117.2 | 818.4 |
| 5 | 0.8 | 69.4 | 280.2 |
| 10 | 2.9 | 38.2 | 143.2 |
| 15 | 7.4 | 28.1 | 89.0 |
| 20 | 15.6 | 22.1 | 68.5 |
| 25 | 22.7 | 18.6 | 55.3 |
| 30 | 23.3 | 16.5 | 49.4 |
| 35 | 27.2 | 14.5 | 45.0 |

| Forwarded | Writes, % | p50, ms | p99 |
|---|--:|--:|--:|
| False | 88.0 | 17.0 | 76.6 |
| True | 12.0 | 25.2 | 97.6 |

| By owner, ms | Median machine | 90th | Last |
|---|--:|--:|--:|
| p50 | 18.3 | 22.7 | 75.0 |
| p99 | 64.2 | 114.4 | 331.6 |

| By load machine, ms | Median machine | 90th | Last |
|---|--:|--:|--:|
| p50 | 17.7 | 19.4 | 21.8 |
| p99 | 77.0 | 91.6 | 168.0 |
