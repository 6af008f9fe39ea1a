# advice-names-another-key

**State.** Fixed.

**Found by** an independent test of the clients.

**How it showed.** After `EXPIRED`, a write verb printed the command that looks the write up. With a `$` or a barcode's separator in the key, a shell read another key, whose shard said `NOT_APPLIED` of a write that had applied.

**Cause.** The key was in Go's quotes, in which a shell also runs backquotes. The client had none, and `--addr`, `--ca` and `--token-file` were left out.

**Fix.** All those are given, as words for any POSIX shell (`escape/shell.go`). A key that starts with a dash comes after `--`.
Go's outbox no longer spells out a name after `--formerly`. The other commands that are suggested have only numbers, ids, and nodes' names and addresses.

**Cost.** None.

**Test.** `TestAShellReadsTheAdviceAsItWasMeant` in `cmd/waybill`, with `sh` and `bash`.
