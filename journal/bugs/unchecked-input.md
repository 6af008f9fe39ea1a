# unchecked-input

**State.** Fixed.

**Found by** an independent test of the protocols, after 1.0.0.

**How it showed.** Five kinds of bad input that are taken for something else, where each should be refused:
ttl       ttl_seconds 2^32+2 over gRPC is cut to 2, APPLIED, and the record is erased 2 s later. As JSON it is INVALID.
number    "amount":4000e is not JSON, and is APPLIED as 4000.
nan       TypeScript's expire(NaN) is sent as null, is APPLIED, and clears the time to live.
callback  Go's WriteAsync takes a nil callback and sends the write. The library's goroutine then panics, which ends the program.
window    `serve --window 0s` founds a "healthy" cluster in which a write stamped by any clock expires, and `--window -1m` one
in which no id ever does. The setting can never be changed.

**Cause.** Each decoder or flag took such input for the nearest value that it could hold, and nothing checked it afterwards.

**Fix.** A number that does not fit is refused by [the screen](two-kinds-in-one-op.md), and JSON must be well-formed. A window must be 3 s at least. The Go library refuses a nil callback, and TypeScript's `expire` anything but a whole number.
`null` stands for a field that is left out, as protobuf's mapping has it.

**Cost.** A second pass over each JSON body.

**Test.** `TestScreenRefusesWhatDecodingWouldDrop` in `api`, `TestBadInputIsInvalid` in `server`, `TestAnAsynchronousCallNeedsACallback` in `client`, `cmd/waybill/testdata/script/window.txtar`, and the conformance suite.
