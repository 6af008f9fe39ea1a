# new-keys-strand-a-consumer

**State.** Open. The manual's procedure is mended, and the programs are unchanged.

**Found by** an independent test of the clients.

**How it shows.** The operator replaces all keys, and gives a running `changes --follow` the new `ca.pem` and a new token. It takes the token, and works on over its old connection.
When that breaks, it can reach no node again, and never exits. `history --follow` does the same in silence.

**Cause.** The commands and all four libraries take their authorities when they start, and a failed check of a certificate counts as a node that is away.

**Considered.** The procedure now says to restart every client. To read the file at each handshake, the Go library would have to check certificates itself, and Go's hook for that is not told the address if it is a number.
To exit once the file has changed would stop consumers that could have gone on. Neither was built.

**Test.** `test/known/new-keys-strand-a-consumer` is expected to fail.
