# moved-outbox-waits-after-an-import

**State.** Fixed in the manual. The libraries are unchanged. It came when [outboxes began to remember their cluster](clients-leave-a-cluster-that-answers.md), and was never released.

**Found by** an independent test of the libraries.

**How it showed.** An operator followed [the page on imports](../../docs/operators/import.md). A device emptied its outbox, and restarted with the new cluster's address. It then took puts, and never sent them.

**Cause.** The file remembers its cluster, and one that was filled by an import is unrelated to that. The page lacked the step that this needs.

**Fix.** The page says to give the client the new id, as the changelog does. An empty file could forget its cluster instead, but most files are empty at a restart, and would again deliver to a stranger.

**Cost.** A program that was written for 1.4.0 must pass that setting to move an outbox.

**Test.** The case `outbox-remembers-its-cluster` in `clients/conformance` ends with such a move. No test reads the page.
