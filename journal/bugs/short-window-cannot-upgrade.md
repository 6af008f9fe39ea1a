# short-window-cannot-upgrade

**State.** Fixed.

**Found by** an independent test of upgrades.

**How it showed.** A founder of a cluster that 1.0.0 had founded with `--window 2s` would start with neither that window nor another.

**Cause.** The fix of [unchecked-input](unchecked-input.md) refused the flag at every start. No release had this bug.

**Fix.** Only `init` and `dev` refuse it.

**Cost.** None.

**Test.** `cmd/waybill/testdata/script/window.txtar`.
