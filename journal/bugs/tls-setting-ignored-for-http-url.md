# tls-setting-ignored-for-http-url

**State.** Fixed.

**Found by** an independent test of the libraries, after 1.0.0.

**How it showed.** Each README's program has an http:// address, and goes on: "For a secured cluster, give Client its tls, token and renew_token." A program
does just that. The Java, Python and TypeScript libraries then ignore `tls` without a word, and send the token in the clear, again at each
retry. (In Go, TLS "if set, secures every connection".) Someone who only listens on the way takes it, and writes as that scanner.

**Cause**, by the lines of 1.0.0. Only the URL's scheme decides, and `tls` is dropped without a word: clients/python/waybill/transport.py:102-104; clients/java/.../Transport.java:148; clients/typescript/src/transport.ts:50.

**Fix.** A client that has TLS, or any `https://` address, refuses an `http://` one as it is made.

**Cost.** A list of addresses can't mix the two.

**Test.** `never-in-the-clear` in `clients/conformance`.
