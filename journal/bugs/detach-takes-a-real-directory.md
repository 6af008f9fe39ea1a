# detach-takes-a-real-directory

**State.** Fixed.

**Found by** an independent test of the operators' tools.

**How it showed.** A node's directory was moved to another volume, and the node ran there and waited for a dead peer. `detach` then took that real directory for a copy, without `--anyway`.

**Cause.** The guard asked whether the disk is in doubt. A copy is, but so is a real disk until its peers have vouched for it.

**Fix.** The guard asks whether the identity is a copy of the file that was last saved.

**Cost.** A copy on which a node has already run needs `--anyway`.

**Test.** `TestRenamedDirectoryIsTrustedAndCopiedOneIsInDoubt` in `storage/directory`.
