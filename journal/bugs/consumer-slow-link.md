# consumer-slow-link

**State.** Fixed.

**Found by** an independent test of the Go library, after 1.0.0.

**How it showed.** A consumer always asks for 1,000 events, and gets none until the whole page is there. On a slow link the node takes it
for a client that does not read, because its socket has no room for 10 s, and hangs up. The library then asks for the
same page again, for ever. Here the feed has 1,000 events of 400 bytes, which a link of 48 kbit/s carries in 75 s.

**Cause.** The node judged a reader by what the kernel took, which on a slow link is nothing for a long time. The consumer always asked for 1,000 events. Under TLS, the library also heard nothing until a whole record had come.

**Fix.** On Linux the node goes by the bytes that were acknowledged. The consumer begins with 16 events, and fits its pages to the link. Any byte is a sign of life.

**Cost.** Three more round trips before a consumer's pages are full. A client can hold its answers' memory by reading 8 KiB in 10 s, where it took 64.

**Test.** `TestAConsumerFitsItsPagesToItsLink` and `TestPartOfATLSRecordIsASignOfLife` in `client`; `TestOnlyAClientThatMovesTooFewBytesIsDropped` in `server`.
