# sqlite-outbox-path-through-a-link

**State.** Fixed.

**Found by** looking for [outbox-path-through-a-link](outbox-path-through-a-link.md) in the other libraries.

**How it showed.** In TypeScript, `link/../outbox` was not the file that the kernel takes it for. In Java, a link to a file that was yet to be made was replaced by an outbox, so that its two names were two outboxes.

**Cause.** Node's `realpathSync` and `resolve` cancel ".." first. Java's `getCanonicalPath` does not follow a link to nothing. No release had these bugs.

**Fix.** TypeScript asks the system. Java refuses such a link, as older Androids can't read one.

**Cost.** In Java, an outbox must first be opened by its own name.

**Test.** The conformance case `outbox-behind-a-link`.
