# stuck-parcels-refuse-a-second-scan

**State.** Fixed.

**Found by** an independent test of the store, after 1.4.0.

**How it showed.** The recipe "Parcels that are stuck" made an `INVALID` write of a second scan within the hour.

**Cause.** It named the old and the new entry as parts, even if they were the same key.

**Fix.** The recipe leaves both parts out then.

**Cost.** None.

**Test.** The page now makes such a scan, and the tests run the page.
