131746 writes were sampled: p50 35.0 ms, p99 679.2. 822 were sent twice or left the fast path. The rest have a p99 of 607.1, and their quickest took 6.0.

| Phase, ms | Typical write | Slowest 1% | Median machine's mean | 90th | Last |
|---|--:|--:|--:|--:|--:|
| The generator is late | 0.7 | 61.1 | 0.9 | 2.1 | 22.0 |
| The library gathers and sends | 0.2 | 256.6 | 2.5 | 3.3 | 16.1 |
| The request is in transit | 5.2 | 111.1 | 7.7 | 9.7 | 80.1 |
| The request waits for a round | 2.3 | 137.6 | 2.9 | 5.6 | 128.9 |
| The rounds' own work | 6.2 | 96.5 | 1.7 | 2.4 | 25.9 |
| A forward or its reply is in transit | 0.5 | 7.3 | 4.4 | 6.1 | 15.0 |
| A forward or its reply waits for a round | 0.4 | 5.0 | 2.2 | 3.8 | 42.1 |
| The write waits for admission, the clock or the store | 0.2 | 353.8 | 1.0 | 6.1 | 196.0 |
| The entry is in transit | 2.1 | 19.2 | 2.5 | 4.4 | 16.1 |
| The entry waits for a round | 1.8 | 2.3 | 1.9 | 2.7 | 3.5 |
| The follower's sync waits to begin | 0.4 | 0.8 | 0.4 | 0.7 | 1.3 |
| The follower syncs | 1.2 | 1.7 | 1.3 | 1.8 | 2.5 |
| The sync's end waits for a round | 0.9 | 0.9 | 1.0 | 1.1 | 1.3 |
| The acknowledgement is in transit | 2.1 | 15.3 | 2.1 | 4.0 | 19.0 |
| The acknowledgement waits for a round | 2.2 | 47.7 | 2.7 | 4.1 | 49.6 |
| The owner waits for its own sync | 0.0 | 1.4 | 0.1 | 0.2 | 1.9 |
| The reply waits to be sent | 1.4 | 44.0 | 1.7 | 3.0 | 49.8 |
| The reply is in transit, and is read | 7.0 | 98.4 | 5.2 | 40.1 | 59.5 |

| Share of the wait, % | Typical write | Quickest 90% | Slowest 1% |
|---|--:|--:|--:|
| computing | 17.7 | 17.7 | 7.7 |
| in transit | 48.7 | 48.6 | 19.9 |
| on disk | 4.5 | 4.6 | 0.3 |
| waiting for a round | 21.8 | 21.6 | 15.3 |
| waiting for company | 4.7 | 4.8 | 23.8 |
| other waits | 2.6 | 2.8 | 32.9 |

| Storage machines | Least | Median | 90th | Most |
|---|--:|--:|--:|--:|
| Waybill's threads run, % | 18.1 | 20.7 | 22.4 | 28.6 |
| Other programs and the kernel run, % | 16.3 | 45.0 | 46.9 | 47.8 |
| Withheld, % | 4.7 | 11.3 | 18.0 | 50.3 |
| Idle, with the disk at work, % | 1.8 | 2.9 | 3.5 | 4.4 |
| Idle, % | 11.3 | 20.3 | 25.3 | 30.1 |
| Waybill's threads wait for a core, % | 37.5 | 51.8 | 62.4 | 124.8 |
| A core stands still, % of the time | 2.1 | 7.7 | 11.1 | 23.8 |
| The disk is busy, % | 7.7 | 11.3 | 14.6 | 22.2 |
| Written, MB a second | 3.7 | 4.2 | 4.4 | 4.7 |
| TCP packets a second | 21,085.1 | 51,947.1 | 55,063.2 | 70,129.7 |
| Of those resent | 7.8 | 14.8 | 20.2 | 42.5 |
| Traffic, MB a second | 9.2 | 16.7 | 17.4 | 21.0 |
| Gathering delay, ms | 10.8 | 17.9 | 21.0 | 23.5 |
| Pace of rounds, ms | 2.2 | 2.7 | 2.8 | 2.9 |
| Rounds a second | 148.0 | 244.2 | 307.0 | 486.2 |
| Rounds read clients, ms a second | 11.8 | 54.0 | 57.2 | 62.2 |
| Rounds read peers, ms a second | 10.6 | 65.6 | 73.3 | 79.0 |
| Rounds compute, ms a second | 164.9 | 233.8 | 274.2 | 421.7 |
| Rounds send to peers, ms a second | 82.5 | 194.8 | 212.9 | 245.6 |
| Rounds send to clients, ms a second | 14.2 | 81.5 | 87.9 | 91.9 |
| Clients' calls a second | 473.5 | 2,432.6 | 2,701.6 | 4,185.6 |
| Packets to peers a second | 951.7 | 1,945.5 | 2,164.6 | 2,411.6 |
| Syncs a second | 103.3 | 229.7 | 272.8 | 321.4 |
| Syncing, ms a second | 314.1 | 407.9 | 468.5 | 657.6 |

| Load machines | Least | Median | 90th | Most |
|---|--:|--:|--:|--:|
| Waybill's threads run, % | 19.8 | 21.8 | 23.1 | 24.2 |
| Other programs and the kernel run, % | 21.2 | 29.4 | 31.0 | 31.5 |
| Withheld, % | 1.3 | 5.6 | 19.8 | 27.5 |
| Idle, with the disk at work, % | 0.0 | 0.0 | 0.0 | 0.0 |
| Idle, % | 28.8 | 43.7 | 46.1 | 46.2 |
| Waybill's threads wait for a core, % | 24.8 | 27.9 | 32.9 | 40.8 |
| A core stands still, % of the time | 0.1 | 0.5 | 5.9 | 20.2 |
| The disk is busy, % | 0.0 | 0.0 | 0.1 | 0.1 |
| Written, MB a second | 0.2 | 0.5 | 1.0 | 1.0 |
| TCP packets a second | 93,206.1 | 101,853.4 | 103,172.6 | 103,382.1 |
| Of those resent | 7.8 | 11.7 | 43.1 | 166.5 |
| Traffic, MB a second | 16.7 | 16.9 | 17.0 | 17.3 |

| On the machine of the longest step | Slowest 1%, % | Typical, % |
|---|--:|--:|
| node: over 20% was withheld in that second | 60.6 | 5.0 |
| load: a core stood still for a third of the step | 15.6 | 0.3 |
| none of those | 15.6 | 59.3 |
| load: over 20% was withheld in that second | 3.3 | 5.0 |
| node: a core stood still for a third of the step | 3.1 | 25.1 |
| load: a checkpoint or a collection ran | 1.3 | 0.3 |
| node: a checkpoint or a collection ran | 0.5 | 4.4 |
| node: over 1.5 times the usual calls | 0.1 | 0.6 |

| Machine | Of the slowest 1%, % | Withheld, % | Calls a second |
|---|--:|--:|--:|
| machine 79 | 45.2 | 17.8 | 2797 |
| machine 139 | 10.3 | 27.5 | 0 |
| machine 128 | 7.1 | 21.7 | 0 |
| machine 119 | 2.8 | 15.9 | 4183 |
| machine 0 | 2.8 | 12.4 | 2390 |
| machine 56 | 2.1 | 39.1 | 1585 |
| machine 116 | 1.7 | 9.9 | 1891 |
| machine 137 | 1.1 | 8.7 | 0 |
| machine 123 | 0.9 | 19.8 | 0 |
| machine 120 | 0.9 | 7.4 | 0 |

| Most withheld on its way in that second, tens of % | Writes, % | p50, ms | p99 |
|---|--:|--:|--:|
| 0 | 17.8 | 22.0 | 58.7 |
| 1 | 59.2 | 33.8 | 121.7 |
| 2 | 11.7 | 55.9 | 1,480.8 |
| 3 | 4.5 | 62.9 | 655.6 |
| 4 | 6.7 | 114.0 | 2,095.6 |

| The owner's machine is idle in that second, from % | Writes, % | p50, ms | p99 |
|---|--:|--:|--:|
| 0 | 1.6 | 471.9 | 3,257.1 |
| 5 | 3.4 | 91.2 | 1,488.4 |
| 10 | 11.1 | 54.0 | 335.7 |
| 15 | 23.5 | 40.0 | 236.5 |
| 20 | 29.6 | 32.5 | 226.6 |
| 25 | 19.9 | 27.5 | 225.9 |
| 30 | 8.0 | 24.1 | 243.3 |
| 35 | 2.8 | 22.2 | 248.8 |

| Forwarded | Writes, % | p50, ms | p99 |
|---|--:|--:|--:|
| False | 88.1 | 33.0 | 617.6 |
| True | 11.9 | 49.9 | 532.1 |

| By owner, ms | Median machine | 90th | Last |
|---|--:|--:|--:|
| p50 | 33.6 | 46.9 | 559.9 |
| p99 | 278.3 | 525.9 | 3,515.1 |

| By load machine, ms | Median machine | 90th | Last |
|---|--:|--:|--:|
| p50 | 33.4 | 44.0 | 57.3 |
| p99 | 519.8 | 629.5 | 1,759.1 |
