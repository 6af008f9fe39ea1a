# accepted-loss-cuts-off-nodes

**State.** Fixed. 1.4.0 refuses only for nodes that run.

**Found by** [an independent test](../runs/copies-and-catalogs.md) of [the command that moves nodes between catalogs](../operator-moves-catalogs.md).

**How it showed.** While n3 was stopped, n4 and n5 joined and took over shards. The catalog was then rebuilt on n3 alone. When the others were back, the operator kept n3's catalog with `catalog rebuild --accept-loss`, for which the manual promised that no records are lost.
n1 and n2 moved to a map without n4 and n5, and stopped talking to them. In two runs, two and three of eight shards had no owner 40 s later, and n3's `status` did not say why. The manual's way to bring such a node back sets its data aside.

**Cause.** The command treated a node's joining like any other edit that an operator may give up. But the shards' members are not in the map, and they did not go back with it. The rules of 1.3.0 had counted the nodes on each side, which usually kept the map with the new nodes.

**Fix.** The command refuses, with or without `--accept-loss`, while a node that only the other map has still runs on another catalog. It names those nodes.

**Second fix.** A node that was stopped did not hold the command up, because it may be a copy's, or one that the kept catalog removed long ago. That was a guess. The command now refuses until the operator names each such node in `--without`.

**Cost.** A script that gives up such nodes needs that flag.

**Left.** `catalog decide rehearsal` on a closed catalog has no such check, which we did not play. There the operator has said that the other map is a copy's.
If both catalogs have gained nodes, the new nodes of one must be emptied first. A drain did not finish in our one try, in which the only node that could take the shards followed the other catalog.

**Not built.** The kept map could take over the nodes that it lacks, which would close all these cases. But both catalogs may have given out the same number, and a copy's nodes must not enter the real map.

**Test.** `TestNoAcceptedLossCutsOffARunningNode` in `internal/control/catalog`. It has the stopped nodes too. `TestAnAcceptedLossCutsOffOnlyTheStoppedNodesThatItNames` runs the command on real nodes.
