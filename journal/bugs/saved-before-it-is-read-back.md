# saved-before-it-is-read-back

**State.** Open.

**Found by** [an independent test of backups](../runs/backups.md).

**How it shows.** An object at the destination has a flipped bit or a bad sector, and `backup --follow` is restarted. If reading back takes over a minute to get there, cuts that rest on it are called saved until it does, and would not restore.
Each restart begins the reading anew, so frequent ones can keep it from ever getting there. `backup verify` finds the damage.

**Cause.** The reading holds "saved" back for a minute only. For terabytes it takes a day, and an alarm would say all that time that the backup has stopped. How far it got is kept only in memory.

**A fix** for the restarts would keep that place at the destination. Damage that comes after an object was read is always unseen until the next reading.

**Test.** `test/known/saved-before-it-is-read-back` shows the first part. The restarts have none.
