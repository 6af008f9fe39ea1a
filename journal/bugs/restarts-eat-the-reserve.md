# restarts-eat-the-reserve

**State.** Fixed. No release has it.

**Found by** an independent test of the fixes of storage.

**How it showed.** A lone node had stopped at its reserve of 2 MiB, and its log's renewal fell due. Three restarts took the last byte, and it then failed at each start. With no renewal due, they took 16 kB.

**Cause.** A renewal leaves each file after one batch, and a new file's first batch was filled up with zeros to 256 KiB. Since [restarts-keep-erased-text](restarts-keep-erased-text.md), each start begins an unfinished renewal again.

**Fix.** Zeros at most double a file (`wal/writer.go`). The renewal and the three restarts now take 120 kB. A start still renews, so erased text goes as soon as before.

**Cost.** Six more syncs in each new file gain it blocks.

**Test.** `TestRenewalsThatRestartsCutShortTakeLittleRoom` in `storage/wal`.
