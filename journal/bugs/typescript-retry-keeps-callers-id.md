# typescript-retry-keeps-callers-id

**State.** Fixed.

**Found by** an independent test of the libraries, after 1.0.0.

**How it showed.** The TypeScript library copies a write's operations at the call, but keeps the caller's id object, and reads it later, in its turn.
A program settles two saved writes after a restart: $40 to parcel A, which had applied, and $5 to parcel B, which had never arrived. It fills one
id object for each row, calls retry, and then awaits both. So A's operations go out under B's id and key: B gets $40 in place of $5,
that is reported as APPLIED, and B's own write is refused as ID_REUSED. There is no fault.

**Cause**, by the lines of 1.0.0. clients/typescript/src/client.ts:68-70 copies ops and key at the call but keeps `id`; :136 reads its client, seq and key in the turn, always after the call has returned, and that key overrides the copied one.

**Fix.** `retry`, `cancel` and `outcome` copy and check the id at the call.

**Cost.** None.

**Test.** The TypeScript driver now spoils each id as soon as it has made its call, so `unknown-then-restart` in `clients/conformance` shows it.
