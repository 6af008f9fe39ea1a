# restart-on-tmpfs-takes-the-reserve

**State.** Fixed.

**Found by** an independent test of the operator's tools. Another traced it.

**How it shows.** A lone node had filled a tmpfs of 160 MB. After four restarts it waited for room, and then had all its data. On ext4 it stayed up through 12.

**Cause.** etcd's database is a sparse file, which it maps with `MAP_POPULATE`. tmpfs gives blocks to such holes, so two restarts took the file from 36 to 4,620 kB.

**Fix.** The flag is etcd's. But the check before each start already knows how many pages are in use, and now cuts the file to those (`member/check.go`). etcd's own snapshots have that shape, and it grows the file again as it needs to.
The script that first showed the bug then left 2,896 kB free of 2,930.

**Cost.** One truncation at each start of the catalog's member.

**Tests.** `TestRestartsOnATmpfsLeaveTheReserve` on real nodes, and `TestAStartLeavesNoHoleInTheDatabase` in `control/catalog/member`.
