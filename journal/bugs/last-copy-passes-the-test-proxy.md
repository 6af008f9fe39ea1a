# last-copy-passes-the-test-proxy

**State.** Fixed. It was a fault of a test.

**Found by** a run of the conformance suite on a crowded machine.

**How it showed.** `unknown-then-restart` failed once for TypeScript: a write that was to be lost on its way had applied.

**Cause**, by reading. The proxy asks whether the device is online when it begins on a request. The test goes online as soon as the write has given up, so a copy from the device's last moment could be carried after all.

**Fix.** There the test now goes online by `comeBack`, after which no earlier connection carries a request. What it checks is unchanged.

**Cost.** None.

**Test.** The case itself.
