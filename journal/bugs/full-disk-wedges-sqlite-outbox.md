# full-disk-wedges-sqlite-outbox

**State.** Fixed.

**Found by** an independent test of the clients, after 1.0.0.

**How it showed.** A Java, Python or TypeScript outbox takes writes offline until its disk is full. It can then save no id, and sends nothing.

**Cause.** Ids and results make rows grow, and each commit needs a journal. Nothing kept room for either.

**Fix.** A put first grows a file of nothing, and fails if it cannot. Any other commit that fails gives some of that room back, and tries again.

**Cost.** As much room again as the file uses, 512 bytes for each write, and 32 KiB. The 512 bytes alone were too few, as rows that grow split their pages.

**Test.** `outbox-full-disk` in `clients/conformance`.
