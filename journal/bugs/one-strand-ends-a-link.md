# one-strand-ends-a-link

**State.** Fixed.

**Found by** `TestALossyLinkTakesTheConnectionsThatItNeeds`, which failed in 4 of 499 runs.

**How it showed.** On a route of 25 ms that lost one packet in 100, a braided link was given up as silent, with megabytes of packets on their way. The other machine was answering on a dozen other connections.
Between regions that costs the lost entries a second sending, and the link must take its connections anew. Nothing confirmed was lost.

**Cause.** It was the system's fault, and the test is unchanged. Each strand had a watchdog that could end the whole link, after 0.5 s and four round trips without an acknowledgement.
TCP repeats a segment after 0.23 s and then after 0.69 s. So if a segment, its quick repeat and the next repeat (or that one's acknowledgement) were lost, the link ended just before TCP would have mended it.
That befalls about one segment in a million, and a run of the test sends 14,000.

**Fix.** Silence is a fact about a machine, so all strands are asked (`peer/relief.go`).
The sender keeps each chunk until it is acknowledged. Once a strand has waited for half of the limit, an idle one repeats its chunks, and the receiver takes each number once.
That also asks the machine for an acknowledgement. The link ends at the old limit only if no strand has had one. One strand alone may stay silent for 2 s, which is two more repeats.

| Option | Why not |
|---|---|
| Let the test send again | It would hide that a sound link is thrown away every few minutes. |
| A longer limit | Every silent machine would be noticed later. |
| Dial before giving up, and go on waiting if that is answered | All later chunks wait for the silent strand, for up to 2 s if its route is broken. So would a link whose connections a firewall has forgotten. |
| Ask the other strands, but repeat nothing | The same wait for a broken route, which is longer than contact lasts. |

**Cost.** A braided link holds a copy of what is on its way, and may send a strand's window twice. Other links pay one uncontended lock for each flush. A silent machine is noticed as soon as before.
A link with one connection is still made anew after 0.5 s, as that is the quickest cure, and nothing else speaks for the machine. So `TestANearLinkIsNeverBraided` still allows for that.

**Test.** `TestASilentStrandCostsItsLinkNoPacket`, `TestALinkEndsOnceAllItsStrandsAreSilent` and `TestAWeaveTakesARepeatedChunkOnce` in `internal/transport/peer`.
The test that found it then passed 796 times in 796, on crowded cores.
