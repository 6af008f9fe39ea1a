# token-with-newline-ends-client

**State.** Fixed.

**Found by** an independent test of the libraries, after 1.0.0.

**How it showed.** A token lapses. The program's renewal reads the file that `waybill token issue >FILE` made, and returns it as it is, with its last newline.
(Only once: any later renewal would return it trimmed.) The libraries keep that token, fail to put it in a header, and never renew again,
as no node refuses it. Java's write throws IllegalArgumentException, where it should end in a value. Python takes it for being offline.
Java and Python put the whole token, which is good for 30 days, in the message that the program will log.

**Cause**, by the lines of 1.0.0. The token is kept unchecked (transport.py:73; Transport.java:118; transport.ts:103), and only a node's refusal renews it. Transport.java:138 does not catch the platform's IllegalArgumentException; transport.py:93 copies the error's text.

**Fix.** A token is trimmed and checked before it is kept, and a bad one is a failed renewal. No message quotes a renewal's error, only its kind, nor a foreign answer.

**Cost.** A renewal must log its own errors.

**Test.** `token-in-a-file` in `clients/conformance`.
