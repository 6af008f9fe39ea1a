# tls-setting-ignored-for-http-url

**State.** Open.

**Found by** an independent test of the libraries, after 1.0.0.

**How it showed.** Each README's program has an http:// address, and goes on: "For a secured cluster, give Client its tls, token and renew_token." A program
does just that. The Java, Python and TypeScript libraries then ignore `tls` without a word, and send the token in the clear, again at each
retry. (In Go, TLS "if set, secures every connection".) Someone who only listens on the way takes it, and writes as that scanner.

**Cause**, by the lines of 1.0.0. only the URL's scheme decides, and `tls` is dropped without a word: clients/python/waybill/transport.py:102-104; clients/java/.../Transport.java:148; clients/typescript/src/transport.ts:50.

**Fix.** None has been tried yet.

**Test.** `test/known/tls-setting-ignored-for-http-url`, which is expected to fail.
