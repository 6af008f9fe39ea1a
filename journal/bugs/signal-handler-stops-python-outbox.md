# signal-handler-stops-python-outbox

**State.** Fixed.

**Found by** an independent test of the clients, after 1.0.0, which did not have it.

**How it showed.** A signal's handler called `last` just after a put's commit. The outbox said `Locked` to every call until it was reopened.

**Cause.** The handler took the commit for one in doubt, and committed a new head. The put then set its own back.

**Fix, cost and test.** Those of [close-in-handler-loses-python-put](close-in-handler-loses-python-put.md): the handler's call is refused.
