# rebuild-on-a-successor-blocks-recovery

**State.** Fixed. 1.0.0 has it.

**Found by** an independent test of the third round of fixes to maps.

**How it showed.** `catalog rebuild` was run on a machine that had taken a lost node's name, as its log suggested. That succeeded, and `shard recover` then failed for want of that node.

**Cause.** The survivor follows no catalog at an address that it does not know, and made a second one. The successor refused that, as it had the old address.

**Fix.** A node at a new address refuses to rebuild while another runs at its old one, and names it (`checkRebuild`). The log says so too.

**Cost.** None. If no such node runs at that moment, the rebuild goes ahead, and one that starts later follows it only if its flags name a node that does.

**Test.** `TestSuccessorLeavesARebuildToANodeThatStayed` and its story in `internal/control/catalog`.
