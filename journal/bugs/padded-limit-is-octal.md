# padded-limit-is-octal

**State.** Fixed. 1.0.0 has it.

**Found by** an independent test of the clients.

**How it showed.** `waybill add --min 04000` let a total fall to 2,048, and `--max 0100` refused 65. The amount beside them was read as decimal. Scripts pad numbers that come from fixed-width files.

**Cause.** pflag reads whole numbers as Go's literals, in which a leading 0 means octal.

**Fix.** Every whole-number flag of every verb drops leading zeros first, also when it comes from the environment (`cmd/waybill/decimal.go`). The list of `bench --mix` was always read as decimal.

**Cost.** None.

**Test.** `TestScripts/records` in `cmd/waybill`.
