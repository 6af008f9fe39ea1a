# upgraded-go-outbox-sends-nothing

**State.** Fixed.

**Found by** an independent test of the fixes to the clients.

**How it showed.** A Go outbox of 1.0.0 held 20 small writes, and its disk was full. The upgraded program sent none, though 1.0.0 would have sent all. Nothing was lost.

**Cause.** Each id and result had to leave 32 KiB behind it, for a record that forgets 1,000 results. Older files have at most that much room in all.
Also, nothing removed the Path.room of earlier builds that were not released.

**Fix.** A record leaves only what it takes to forget the results that there are. Open removes Path.room, and moves its room into the two files.

**Cost.** None. 1.0.0 kept no room, so on a full disk a longer queue of its making still stops when its files are full, until results are forgotten or room is freed.

**Test.** `TestAnOutboxWithLittleRoomSendsWhatFits` in `client/outbox`.
