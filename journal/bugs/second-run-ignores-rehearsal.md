# second-run-ignores-rehearsal

**State.** Fixed. No release had the flag.

**Found by** an independent test of the operator's tools.

**How it showed.** A restore was interrupted, and run again with `--rehearsal` added. It succeeded, but counted as real, so a client of the live cluster followed it. In the reverse case no client followed a real restore.

**Cause.** The map took the mark from the first run, and the destination from any run that had the flag. One page of the manual also still gave `--beside-old` for a rehearsal.

**Fix.** A run whose flag differs from the first's is refused. To let the last run decide would be too late for a client that has already followed the closed cluster. The destination gets its mark only just before the cluster opens.

**Cost.** After that mistake, the operator gives the first run's flag or founds the cluster again.

**Test.** `TestARestoreGoesOnOnlyAsWhatItWasBegunAs` in `test`.
