# grpc-lost-place-says-retry

**State.** Fixed.

**Found by** an independent test of the clients.

**How it showed.** Over gRPC, a cursor whose events were trimmed, or whose history was deleted, got `UNAVAILABLE`, which means: retry.

**Cause.** The status was picked from a list of causes, and all others were `UNAVAILABLE`.

**Fix.** Any `INVALID` that is not about the token is `INVALID_ARGUMENT`.

**Cost.** None.

**Test.** `TestRPCGivesEveryOutcomeAsAnAnswer` in `server`.
