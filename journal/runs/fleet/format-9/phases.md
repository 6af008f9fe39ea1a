# What `bench/fleet/phases` printed, for the nine load machines that lost the least

40089 writes were sampled: p50 27.5 ms, p99 315.7. 572 were sent twice or left the fast path. The rest have a p99 of 275.6, and their quickest took 6.6.

| Phase, ms | Typical write | Slowest 1% | Median machine's mean | 90th | Last |
|---|--:|--:|--:|--:|--:|
| The generator is late | 0.6 | 13.3 | 0.8 | 1.9 | 1.9 |
| The library gathers and sends | 0.2 | 58.9 | 0.9 | 1.2 | 1.2 |
| The request is in transit | 2.7 | 59.3 | 3.8 | 7.3 | 31.9 |
| The request waits for a round | 1.9 | 53.8 | 2.8 | 6.3 | 18.9 |
| The rounds' own work | 5.6 | 44.1 | 1.6 | 2.7 | 4.6 |
| A forward or its reply is in transit | 0.5 | 12.7 | 4.3 | 6.9 | 19.9 |
| A forward or its reply waits for a round | 0.3 | 9.1 | 2.2 | 4.1 | 14.4 |
| The write waits for admission, the clock or the store | 0.4 | 214.1 | 1.0 | 8.3 | 37.1 |
| The entry is in transit | 2.2 | 37.3 | 2.6 | 4.8 | 20.6 |
| The entry waits for a round | 1.7 | 3.5 | 1.8 | 2.4 | 3.1 |
| The follower's sync waits to begin | 0.5 | 1.5 | 0.5 | 0.9 | 1.5 |
| The follower syncs | 1.2 | 2.4 | 1.3 | 1.8 | 2.7 |
| The sync's end waits for a round | 1.0 | 1.2 | 1.1 | 1.2 | 1.5 |
| The acknowledgement is in transit | 2.0 | 12.2 | 2.3 | 3.7 | 6.5 |
| The acknowledgement waits for a round | 2.0 | 26.8 | 2.6 | 4.5 | 11.5 |
| The owner waits for its own sync | 0.0 | 1.7 | 0.1 | 0.5 | 2.4 |
| The reply waits to be sent | 1.2 | 33.1 | 1.6 | 3.8 | 16.5 |
| The reply is in transit, and is read | 3.4 | 46.1 | 4.8 | 9.4 | 9.4 |

| Share of the wait, % | Typical write | Quickest 90% | Slowest 1% |
|---|--:|--:|--:|
| computing | 20.4 | 20.2 | 7.0 |
| in transit | 39.5 | 40.5 | 26.6 |
| on disk | 6.0 | 5.9 | 0.9 |
| waiting for a round | 25.2 | 24.7 | 15.0 |
| waiting for company | 5.0 | 4.8 | 14.6 |
| other waits | 3.8 | 3.9 | 36.0 |

| Storage machines | Least | Median | 90th | Most |
|---|--:|--:|--:|--:|
| Waybill's threads run, % | 17.3 | 21.5 | 24.0 | 27.4 |
| Other programs and the kernel run, % | 16.5 | 38.7 | 42.8 | 44.9 |
| Withheld, % | 2.2 | 13.3 | 25.6 | 44.4 |
| Idle, with the disk at work, % | 2.1 | 3.0 | 3.8 | 5.4 |
| Idle, % | 9.9 | 23.5 | 28.1 | 34.2 |
| Waybill's threads wait for a core, % | 29.2 | 47.3 | 60.1 | 83.1 |
| A core stands still, % of the time | 0.8 | 3.9 | 8.1 | 17.0 |
| The disk is busy, % | 6.8 | 11.7 | 14.9 | 18.3 |
| Written, MB a second | 3.7 | 4.3 | 4.5 | 4.9 |
| TCP packets a second | 16,606.4 | 50,610.6 | 58,894.1 | 61,862.7 |
| Of those resent | 3.2 | 16.8 | 24.2 | 51.6 |
| Traffic, MB a second | 8.0 | 17.4 | 19.5 | 21.3 |
| Gathering delay, ms | 8.3 | 15.3 | 19.8 | 24.4 |
| Pace of rounds, ms | 2.3 | 2.5 | 2.7 | 2.9 |
| Rounds a second | 148.8 | 286.9 | 344.2 | 428.1 |
| Rounds read clients, ms a second | 15.4 | 52.2 | 60.8 | 66.7 |
| Rounds read peers, ms a second | 30.6 | 61.6 | 71.6 | 85.0 |
| Rounds compute, ms a second | 157.3 | 227.9 | 294.5 | 341.3 |
| Rounds send to peers, ms a second | 75.7 | 132.1 | 144.3 | 159.2 |
| Rounds send to clients, ms a second | 19.3 | 84.7 | 97.4 | 109.6 |
| Clients' calls a second | 144.4 | 2,395.6 | 2,980.1 | 3,821.1 |
| Packets to peers a second | 1,085.7 | 2,046.6 | 2,511.2 | 2,819.5 |
| Syncs a second | 111.5 | 263.0 | 302.9 | 339.2 |
| Syncing, ms a second | 239.6 | 382.4 | 473.4 | 556.0 |

| Load machines | Least | Median | 90th | Most |
|---|--:|--:|--:|--:|
| Waybill's threads run, % | 21.4 | 22.2 | 22.9 | 22.9 |
| Other programs and the kernel run, % | 25.6 | 27.6 | 30.2 | 30.2 |
| Withheld, % | 4.7 | 8.1 | 13.7 | 13.7 |
| Idle, with the disk at work, % | 0.0 | 0.0 | 0.0 | 0.0 |
| Idle, % | 38.5 | 42.1 | 44.2 | 44.2 |
| Waybill's threads wait for a core, % | 26.8 | 29.4 | 31.2 | 31.2 |
| A core stands still, % of the time | 0.1 | 0.7 | 2.7 | 2.7 |
| The disk is busy, % | 0.0 | 0.0 | 0.1 | 0.1 |
| Written, MB a second | 0.2 | 0.3 | 1.0 | 1.0 |
| TCP packets a second | 99,056.8 | 100,048.7 | 100,830.0 | 100,830.0 |
| Of those resent | 8.3 | 12.3 | 30.9 | 30.9 |
| Traffic, MB a second | 21.0 | 21.0 | 21.1 | 21.1 |

| On the machine of the longest step | Slowest 1%, % | Typical, % |
|---|--:|--:|
| node: over 20% was withheld in that second | 50.8 | 15.2 |
| node: a core stood still for a third of the step | 26.5 | 6.4 |
| load: a core stood still for a third of the step | 11.6 | 0.3 |
| none of those | 5.6 | 63.3 |
| load: over 20% was withheld in that second | 2.0 | 7.7 |
| load: a checkpoint or a collection ran | 1.5 | 0.2 |
| node: a checkpoint or a collection ran | 1.3 | 4.6 |
| node: over 1.5 times the usual calls | 0.8 | 2.4 |

| Machine | Of the slowest 1%, % | Withheld, % | Calls a second |
|---|--:|--:|--:|
| machine 79 | 16.2 | 42.0 | 2586 |
| machine 149 | 10.6 | 13.7 | 0 |
| machine 119 | 5.6 | 17.8 | 3726 |
| machine 56 | 4.3 | 16.0 | 2077 |
| machine 93 | 4.3 | 20.9 | 1994 |
| machine 132 | 3.3 | 8.1 | 0 |
| machine 45 | 3.0 | 23.1 | 3063 |
| machine 17 | 2.5 | 19.4 | 2230 |
| machine 30 | 2.3 | 13.9 | 2669 |
| machine 41 | 2.3 | 13.7 | 2388 |

| Most withheld on its way in that second, tens of % | Writes, % | p50, ms | p99 |
|---|--:|--:|--:|
| 0 | 25.0 | 18.4 | 49.9 |
| 1 | 38.6 | 26.9 | 106.4 |
| 2 | 17.1 | 34.0 | 269.0 |
| 3 | 9.2 | 42.8 | 302.1 |
| 4 | 10.2 | 55.5 | 981.8 |

| The owner's machine is idle in that second, from % | Writes, % | p50, ms | p99 |
|---|--:|--:|--:|
| 0 | 0.8 | 295.8 | 2,839.7 |
| 5 | 3.5 | 87.3 | 832.2 |
| 10 | 8.9 | 51.1 | 283.5 |
| 15 | 15.7 | 37.1 | 163.7 |
| 20 | 21.1 | 29.1 | 120.3 |
| 25 | 20.8 | 23.7 | 110.7 |
| 30 | 15.8 | 20.8 | 96.2 |
| 35 | 13.4 | 18.5 | 94.8 |

| Forwarded | Writes, % | p50, ms | p99 |
|---|--:|--:|--:|
| False | 88.3 | 25.8 | 271.6 |
| True | 11.7 | 39.7 | 324.3 |

| By owner, ms | Median machine | 90th | Last |
|---|--:|--:|--:|
| p50 | 27.0 | 39.0 | 85.5 |
| p99 | 182.5 | 478.6 | 1,993.6 |

| By load machine, ms | Median machine | 90th | Last |
|---|--:|--:|--:|
| p50 | 27.5 | 29.1 | 29.1 |
| p99 | 262.4 | 397.5 | 397.5 |
