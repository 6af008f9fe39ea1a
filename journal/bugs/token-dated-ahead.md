# token-dated-ahead

**State.** Open.

**Found by** an independent test of access, after 1.0.0.

**How it showed.** A token is issued on a machine whose clock is a little over five minutes fast. Its name is then revoked, which is to
end "every token that NAME has been issued so far". A few seconds later the token starts to work, and lasts 30 days.

**Cause**, by the lines of 1.0.0. A revocation covers only the tokens that are dated before it, and a token that is dated ahead starts to work when its date comes.

**Fix.** None that keeps today's way of issuing tokens. One that was issued before the revocation, on a clock that is ten minutes fast, is byte for byte the one that is issued ten minutes later on a right clock.
`token issue` asks no node, so either both work or neither. A fix has to end all of a name's tokens whatever their dates, and have each later one name the revocation that it follows. That changes tokens, and every way of renewing them, and was not built.

**Test.** `test/known/token-dated-ahead`, which is expected to fail.
