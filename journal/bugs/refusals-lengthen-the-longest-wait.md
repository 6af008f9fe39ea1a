# refusals-lengthen-the-longest-wait

**State.** Fixed, by undoing the change that caused it. It was in no release.

**Found by** an independent test of the fix of [overload-leaves-requests-unanswered](overload-leaves-requests-unanswered.md).

**How it showed.** 4,000 Go clients of 1.0.0 with the default `MaxInFlight` kept a node with one processor busy for 45 s. The longest wait was 28 to 33 s, and 13 to 15 s on a node that refused nothing. No write failed or was reordered.

**Cause.** Not isolated. A refused write had no place at the port, which serves streams in turn and not by age, so it could be refused again and again.

**Fix.** The port no longer refuses what has lain unread. Mending the three other bugs of those refusals had not helped. One run of each, side by side on a crowded host:

| The port | Writes a second | Attempts a write | The longest wait |
|---|--:|--:|--:|
| refuses | 75,000 | 2.3 | over 42 s |
| refuses, with those three mended | 65,000 | 3.0 | over 74 s |
| the same, but never refuses | 106,000 | 1.01 | under 18 s |

In another run with the three mended, on a host more crowded still, the node applied 5,000 writes a second and refused 45,000. It had not caught up after three minutes. That run had no control.

**Cost.** That older bug is open again.

**Test.** None of its own, as the code is gone. The script that showed it was run again.
