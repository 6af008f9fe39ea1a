# look-up-drops-the-parts-results

**State.** Fixed in all four libraries, while the id is in its window and one of eight copies gets its answer. Version 1.4.0 has the bug.

**Found by** an independent test of the libraries.

**How it showed.** A device had a token with prefixes, and the network lost two answers in a row. An asynchronous or queued write with parts then ended as applied with no results of its parts, or as refused without `current`. An outbox saved that for good.

**Cause.** After two silences the machine looks the id up. A look-up does not name the parts' keys, so a node hides their values from a token with prefixes. The machine took that answer, although one more copy would have got the whole one. The model had no such token.

**Fix.** The driver marks an answer that lacks those values. If it came from a look-up, and the id is in its window, the machine sends the write again. It does so for three look-ups, and takes the fourth, as a gateway may lose every answer to one write.

**Cost.** Such a write ends one round trip later, or six silences later if no copy is ever answered. Other writes and other tokens see no change.

**What is left.** After the window, or after eight lost answers, the values are still missing, and the outcome is true. To end that, a look-up would have to name the parts' keys, which older nodes refuse.

**Tests.** The stories `parts-hidden` and `parts-hidden-for-good`, and the conformance case `parts-narrow-and-unheard`. Half the seeds of the random mixes with parts now have such a token.
