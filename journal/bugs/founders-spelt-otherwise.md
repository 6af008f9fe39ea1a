# founders-spelt-otherwise

**State.** Fixed.

**Found by** an independent test of maps, after 1.0.0.

**How it showed.** The founders are given --listen 127.0.0.1:P, and --founders names the same sockets as localhost:P (in real life: an IP
address to listen on, and DNS names in the list). `waybill init` founds the cluster, and never returns. The first founder
takes itself for moved, "rebuilds the catalog" at the very address that it rejects, fails, and starts again, every 3 s
for ever. Each round also uses up 100 of the cluster's 65,535 node ids.

**Cause**, by the lines of 1.0.0. internal/control/catalog/found.go:232 puts the `--founders` string in the map, and move.go:29 compares it with
`--advertise` as a string. `checkFounder` (found.go:96) never compares the two. move.go:94 then "moves" the node to the
`--founders` string again, and tryMoving returns nil although it is still displaced.

**Fix.** Each founder says at the roll call how it spells its own address. `init` refuses if `--founders` differs, and says which flag to give. A move of all nodes had the same loop, and now waits with that message.

**Cost.** Such flags used to work for any founder but the first, and are now refused for a new cluster.

**Test.** `TestFoundersMustBeSpeltAsTheyAdvertise` in `internal/control/catalog`.
