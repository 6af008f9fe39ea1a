# check-creates-a-record

**State.** Fixed.

**Found by** an independent test of the store, after 1.4.0.

**How it showed.** A move from `""` to `""`, which the manual offers as a check, created the record that it was to find absent. A later import then left that record out.

**Cause.** A move added its field before it compared anything. The models in the tests did the same.

**Fix.** Such a move leaves an absent field absent. The manual now says that adding 0 does create a counter.

**Cost.** A consumer that builds a copy from the changes must not create the field either. Records that earlier checks have created stay.

**Test.** `TestACheckThatAStateIsEmptyCreatesNothing` in `record`, and the simulator's ledger.
