# large-write-never-renews-token

**State.** Fixed.

**Found by** an independent test of the fixes to the Java, Python and TypeScript libraries.

**How it showed.** A write of 240 KB had its id, its token lapsed, and the link carried 100 kbit/s. Python and Java sent it again for ever, and never renewed the token.

**Cause.** A node refuses a token as soon as it has the head of the request, and hangs up. The libraries read only after the whole body, so they saw a broken connection.

**Fix.** After a request of over 8 KiB is cut off, all three libraries ask for the time before the next such one. That gets the refusal.

**Cost.** A round trip for each such resend.

**Test.** The conformance case `refusal-unheard`.
