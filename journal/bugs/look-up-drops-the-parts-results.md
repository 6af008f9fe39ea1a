# look-up-drops-the-parts-results

**State.** Fixed for answers that are lost now and then. After eight lost answers in a row, or after the window, the values are still missing. A look-up would have to name the parts' keys for that.

**Found by** an independent test of the libraries.

**How it showed.** Under a token with prefixes, an asynchronous or queued write with parts lost two answers in a row. It then ended with its true outcome, but without the parts' results.

**Cause.** After two silences the machine looks the id up, and a node hides the parts' values from a look-up under such a token.

**Fix.** Within the window, a write with parts passes over the look-up's outcome and is sent again, up to three times. The bound is for a gateway that loses every answer to that write.

**Cost.** One more copy after such a look-up.

**Test.** The case `parts-narrow-token-answers-lost`, and the story `parts-looked-up` of the outbox's machine.
