# topic-without-a-cursor-repeats

**State.** Fixed.

**Found by** reading, when PostgreSQL's bugs were tried on Kafka. It then showed on the fake broker.

**How it showed.** `TOPIC-cursors` was deleted. The next consumer began without a cursor, and so would bring again all the changes that the topic had.

**Cause.** Only PostgreSQL's destination looked for changes where it found no cursor.

**Fix.** If no share has a cursor, the verb reads the topic up to its first committed change. If there is one it reads the cursors again, as another part may just have begun, and refuses if there is still none.
Offsets alone would not do: a first page that was aborted leaves some, and so do other programs' messages.

**Cost.** Until the first cursor, the verb needs the right to read a topic that is not empty. A cursor that is removed while other shares keep theirs [was a bug of its own](share-without-a-cursor-repeats.md).

**Test.** `TestATopicThatHasLostItsCursorIsRefused`.
