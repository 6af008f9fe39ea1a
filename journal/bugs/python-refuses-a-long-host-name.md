# python-refuses-a-long-host-name

**State.** Fixed.

**Found by** reading, in an independent test of the clients.

**How it showed.** Every call of the Python library raised `UnicodeError` if the last label of a node's name, with its port, had over 63 characters.

**Cause.** The `Host` header was encoded for IDNA with the port in it.

**Fix.** Only the name is. That costs nothing.

**Test.** `names.py` in `clients/conformance/testdata`.
