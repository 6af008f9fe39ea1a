# restart-on-tmpfs-takes-the-reserve

**State.** Open.

**Found by** an independent test of the operator's tools. Another traced it.

**How it shows.** A lone node had filled a tmpfs of 160 MB. After four restarts it waited for room, and then had all its data. On ext4 it stayed up through 12.

**Cause.** etcd's database is a sparse file, which it maps with `MAP_POPULATE`. tmpfs gives blocks to such holes, so two restarts took the file from 36 to 4,620 kB.

**No fix was tried.** The flag is etcd's, and tmpfs keeps nothing through a reboot anyway.

**Test.** `test/known/restart-on-tmpfs-takes-the-reserve` is expected to fail.
