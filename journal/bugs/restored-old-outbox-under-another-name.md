# restored-old-outbox-under-another-name

**State.** Fixed.

**Found by** an independent test of the latest fixes.

**How it showed.** A file of 1.0.0 was backed up while its write had an id. One copy was garbled, and the write applied under a second id. The backup was opened under another name, without tokens, and the write applied again. Java, Python and TypeScript had this.

**Cause.** [The identity that such a write comes to](restored-old-outbox-applies-twice.md) began with the outbox's present name, so the backup looked for the wrong one.

**Fix.** It begins with the name of the id that is dropped.

**Cost.** The write needs a token of that name to the end, [as any queued write does](renamed-outbox-sends-nothing.md). It needed one already to send its first id.

**Test.** `TestOutboxesOfTheFirstRelease` in `clients/conformance`.
