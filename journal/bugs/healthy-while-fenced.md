# healthy-while-fenced

**State.** Open.

**Found by** an independent test of readiness, after 1.0.0.

**How it showed.** After `shard recover --accept-loss` a shard refuses every read and write until its fence has passed: about a minute
with the default window. All that time `status` exits 0 with "healthy", and every node's /readyz gives 200.

**Cause**, by the lines of 1.0.0. internal/control/admin/status.go:94 and engine/core/standing.go:231 look only at a restore's fence (`Map.Fenced`).
Owners report their own `Fence` (cluster/report.go), but survey.go:120 (`Serves`) ignores it.

**Fix.** None has been tried yet.

**Test.** `test/known/healthy-while-fenced`, which is expected to fail.
