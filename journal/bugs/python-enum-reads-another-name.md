# python-enum-reads-another-name

**State.** Fixed.

**Found by** reading, in an independent test of the clients.

**How it showed.** A key or a field was a member of a `class X(str, Enum)`. What was written under it read as never written, and its feed stayed silent.
Past the window, an applied write was called `NEVER_ARRIVED`, and was issued again.

**Cause.** The check of text passed a subclass of `str` on as it was. JSON takes its characters, but a URL's query and an f-string take `str()` of it, which is "X.MEMBER".

**Fix.** The check returns a plain `str`, and ids and the client keep that. Numbers were made plain already. Java's and Go's strings have no subclasses, and TypeScript's check takes only a primitive.

**Cost.** None.

**Test.** `TestPythonTakesAnEnumByItsValue` in `clients/conformance`.
