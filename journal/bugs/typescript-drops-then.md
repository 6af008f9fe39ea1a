# typescript-drops-then

**State.** Fixed.

**Found by** an independent test of the clients, by reading.

**How it showed.** In plain JavaScript, a write with the option `then` applied without its follow-ups, and nothing said so.

**Cause.** They are `then` over HTTP, in Python and in Java. In TypeScript they are `followUps`, and only the compiler refused another name.

**Fix.** `write`, `retry` and `put` throw a `TypeError` that names the right option.

**Cost.** None. Other options that the library does not know are still ignored, as is usual in JavaScript.

**Test.** `TestTypeScriptPrograms` in `clients/conformance`.
