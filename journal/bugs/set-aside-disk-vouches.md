# set-aside-disk-vouches

**State.** Fixed.

**Found by** an independent test of disks, after 1.0.0.

**How it showed.** n3 is away while n1 and n2 acknowledge a write. One bit flips in the last batch of n2's log, so n2 starts in doubt.
One bit flips earlier in n1's log, so n1 sets its data aside, with the write whole in it. All three start together.
n2 takes the word of n1's new, empty disk for that of the lost replica, and elects an owner with n3. The write is lost in
silence, and n1 then deletes the data that it had set aside, which was the last copy. CONTROL=1 leaves n1's log alone.

**Cause**, by the lines of 1.0.0. internal/engine/shard/doubt.go:40 and internal/engine/core/receive.go:166: n1's NEW disk answers `HowFar` with 0, and n2 counts that as the word
of the member on n1's old disk. internal/node/setaside.go `mayDrop` then sees a whole cluster.

**Fix.** That of [empty-disk-vouches](empty-disk-vouches.md). The shard then has no owner, so the data that was set aside stays.

**Cost.** As there.

**Test.** As there.
