# java-changes-broken-text

**State.** Fixed.

**Found by** an independent test of the libraries, after 1.0.0.

**How it showed.** A Java program cuts a text to length with substring, in the middle of an emoji. Python and TypeScript get INVALID for such text. Java
turns the half into "?" on the way out, and reports APPLIED: the event that is stored is not the one that was given, and
two keys that differ there are one record, whose amounts are added together.

**Cause**, by the lines of 1.0.0. clients/java/src/main/java/com/parcelwise/waybill/Transport.java:63 (getBytes replaces in silence); Write.java:20 does not check.

**Fix.** All three libraries check text and numbers at the call, for keys, reads and notes too. Java had also left a null event out, Python added 0 for `None`, and TypeScript's `expire(NaN)` cleared the deadline.

**Cost.** Such calls now throw.

**Test.** `bad-arguments` in `clients/conformance`.
