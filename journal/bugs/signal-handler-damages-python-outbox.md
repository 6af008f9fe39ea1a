# signal-handler-damages-python-outbox

**State.** Fixed.

**Found by** an independent test of the clients, after 1.0.0, which did not have it.

**How it showed.** A signal's handler called `last`, `results` or `forget` inside a put's transaction. The file was `Damaged` for good, with confirmed puts in it.

**Cause.** The handler rolled the put back, and the put then committed its head without its row.

**Fix, cost and test.** Those of [close-in-handler-loses-python-put](close-in-handler-loses-python-put.md): the handler's call is refused.
