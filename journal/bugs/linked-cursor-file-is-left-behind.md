# linked-cursor-file-is-left-behind

**State.** Fixed.

**Found by** an independent test of the clients.

**How it showed.** With a `--cursor-file` that was a link made anew for each run, every run printed all changes again.

**Cause.** The verb read through the link, and saved by a rename over the link itself.

**Fix.** It follows links first, so two names of one file also share its lock.

**Cost.** A run that fails at once leaves an empty file, which is no cursor.

**Test.** `TestACursorIsSavedBehindItsLink`.
