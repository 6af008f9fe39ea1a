# passing-error-discards-the-map

**State.** Fixed. No release has it.

**Found by** an independent test of the fixes of storage.

**How it showed.** At a lone node's start, the listing of `data/catalog` gave an error for 15 s, and then read well. The node never served again.

**Cause.** The fix of [bad-sector-in-a-folder](bad-sector-in-a-folder.md) moved that folder away, with the cluster's only map.

**Fix.** That folder stays in place, unless another node has the map.

**Cost.** A lasting bad sector in its listing keeps a lone node down, until it gets a new disk.

**Test.** `TestAnUnreadableFolderWithTheMapStaysInPlace` in `internal/node`.
