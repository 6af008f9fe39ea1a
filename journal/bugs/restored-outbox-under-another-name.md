# restored-outbox-under-another-name

**State.** Fixed.

**Found by** an independent test of the Go library's fixes.

**How it showed.** A backup of an outbox was opened on a spare scanner with another name, and a write of $40 came to $80.

**Cause.** A write's identity was made of today's name and the tag in the file.

**Fix.** The file has the whole identity.

**Cost.** A queued write needs a token for the name under which it was queued.

**Test.** `TestFilesThatGoBackInTimeApplyNothingTwice` in `client/outbox`.
