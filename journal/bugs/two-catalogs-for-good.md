# two-catalogs-for-good

**State.** Fixed. No release had it.

**Found by** an independent test of [the fix of rival maps](../catalog.md#rival-maps), after 1.0.0.

**How it showed.** The catalog is rebuilt on n3, and n4 and n5 join. n1 and n2 return, with their old catalog. Both catalogs went on, each with a balancer, and 18 of 30 reads at the new nodes got no answer.

**Cause.** Each side counted only the nodes of its own map, so n1 and n2 never saw n4 and n5. Each found a reason to stay.

**Fix.** Both sides count the nodes of both maps, themselves included, and a tie goes to the later charter (`catalog/choice.go`). Between two catalogs that work, nothing else is asked of the numbers.
The count also keeps a node from leaving the others behind while their catalog is still starting.

**Cost.** A node asks up to 30 others about a rival map, as before, and now all at once.

**Test.** `TestNodesThatJoinedARebuiltCatalogAreCounted` and `TestNodeLeavesNobodyBehindWhileItsCatalogStarts` in `internal/control/catalog`.
