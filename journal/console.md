# The console, and the static program

The console is a web page that shows the whole cluster's rate and latency, and must add nothing to a write. The browser could ask every node, each node could keep a history, or one node could pass on the counters that the balancer already collects.
We chose the last. With 120 nodes that answer is 48 kB, and takes under 30 ms. The page ends with what building without cgo costs, which was too little to measure.

## Where the cluster's rate comes from

The console must show the rate and latency of all nodes, and add nothing to a write.
Three ways were weighed, and only the last was built:

- The browser scrapes every node's `/metrics`. It would need to reach 120 nodes, and
  each of them to allow requests from other origins.
- Each node keeps a history. That is a timer and a buffer on every node, for a page
  that is mostly closed.
- The report that each node already gives the balancer also carries its running counts,
  read from the counters that the metrics keep anyway. The browser subtracts two readings.

Counts are subtracted node by node, over that node's own uptime. A sum for the cluster
would fall whenever a node died or restarted. The price is that the charts start empty.

With 120 nodes and 2,000 shards on one machine, `/v1/admin/overview` was 48 kB and took
under 30 ms (`curl -w '%{size_download} %{time_total}'`).

## One document

Only `/` and `/readyz` are open to strangers. Script and style are put into the page
at start-up, so that list did not grow, and the security policy can name them by hash.
It also demands Trusted Types, so a careless `innerHTML` throws rather than runs an event.
Markup is not the only trick in a dispute: a right-to-left override makes "04$" read as "$40",
so such characters are spelled out. The CLI had a like hole, and printed field names raw.

## What looking at it changed

At 120 nodes, with nine being drained, the headline turned red: "5 shards without an owner".
They were ordinary hand-overs, caught in the act. Red now takes the same shard in two
readings in a row. Draining nodes were amber chips that nothing explained, and 24 listed
moves pushed everything else off the screen.

The first `waybill status` after `waybill dev` said that the catalog was DOWN. Nodes are ready
before etcd has elected a leader, which is as designed but no welcome. It now says "starting".
The first rule for that looked only at uptime, and a test caught it calling a suspended catalog starting.

## Without cgo

Pebble takes its block cache from malloc, or from Go's heap when there is no cgo. The memory
budget had assumed the first, so in the static build the cache would have come out of the
heap's share. The heap's limit now includes it there.

CPU a write, in µs, in alternating runs on a busy machine (`GOMAXPROCS=3 waybill bench
--rate 15000 --duration 10s --warmup 3s --scanners 300 --hubs 30`):

| | First series | Second series |
|---|---|---|
| With cgo | 130, 128, 134 | 142, 125, 107 |
| Static | 143, 132, 140 | 140, 114, 132 |
| Static, with the overview fetched every second | | 132, 131, 134 |

After the first series we believed that static costs about 5% more. The second shows that
the noise is larger than that. These runs rule out only a large cost, and they are too short
to fill the block cache, which is where the builds differ.
