# export-of-a-backup-needs-an-address

**State.** Fixed.

**Found by** a check before the release of 1.4.0.

**How it showed.** With `WAYBILL_TOKEN_FILE` set and no `WAYBILL_ADDR`, `waybill export --from BACKUP` failed with "the token would travel in the clear". A missing token file or `WAYBILL_CA` stopped it too.

**Cause.** The command checked its access to a cluster before it knew whether it would ask one.

**Fix.** With `--from`, the command reads no token and no authority. No other verb that can do without a cluster has those flags, except `bench`, which reads them only with `--addr`.

**Test.** `TestScripts/offline` in `cmd/waybill`.
