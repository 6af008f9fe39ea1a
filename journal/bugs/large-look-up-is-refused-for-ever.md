# large-look-up-is-refused-for-ever

**State.** Fixed. 1.3.0 has it too.

**Found by** an independent test of the store.

**How it showed.** Over gRPC, a legal batch of 1,000 look-ups with 5 KB of results each got `UNAVAILABLE` at every retry, from an idle node.

**Cause.** The whole answer counts against the 4 MiB that a connection may hold. One that could never fit was taken for a passing overload. A batch of such writes met the same refusal, after they had applied.

**Fix.** The answers past 3 MiB each become `OVERLOADED` (`refuseExcess` in `server/rpc_methods.go`). The client asks for those again, and so gets further each time.

**Cost.** An answer of 3 to 4 MiB now takes two calls.

**Test.** `TestRPCAnswersInPartABatchWhoseAnswersAreTooLarge` in `server`.
