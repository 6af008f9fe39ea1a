# issued-until-misses-a-replacement

**State.** Open. 1.0.0 has it for the replacement, and [a later fix](renewal-refused-after-a-replacement.md) added the renewals.

**Found by** an independent test, as a lead.

**How it showed.** A name got a token by `--replace`, and then a renewal. `token revoke --issued-until` named a time after both, and said "revoked on every node". The tokens went on writing.

**Cause.** A revocation covers the next five minutes of dates, so a replacement is dated five minutes ahead, and renewals in those minutes have its date. `--issued-until` goes by dates.

**What was weighed.** No code was tried. A token could carry its true time as well. But a node can't tell an entry of `--issued-until` from a plain revocation by 1.0.0, which a replacement must pass,
and within five minutes of a revocation the list drops the new entry as the earlier one. So it takes a new claim and a third kind of entry, which backups must carry too.
To end the tokens of five more minutes would end new ones, which the flag is there to spare.

**Meanwhile,** revoke without the flag, which ends them, or name a time at least five minutes after the last `--replace`.

**Test.** `test/known/issued-until-misses-a-replacement`, which is expected to fail.
