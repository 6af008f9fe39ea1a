# java-large-write-hangs

**State.** Fixed.

**Found by** an independent test of the libraries, after 1.0.0.

**How it showed.** "A silent node costs up to 10 s." A Java client knows three nodes, and the link to the one that it uses starts to drop all packets. The client's next write has
EVENTS (4) events of 60 KiB, which is within the limits, and more than the sockets' buffers take on a link with Ethernet's MTU.
HttpURLConnection has no time-out for sending, and the library sets none, so the call blocks in the send until TCP gives up
(a quarter of an hour on Linux): past the 10 s, past the call's own time-out (15 s here), an interrupt and close(). It holds the client's turn meanwhile.
It runs in a network namespace of its own, where loopback has an MTU of 1500, and needs nft and ss.

**Cause**, by the lines of 1.0.0. clients/java/src/main/java/com/parcelwise/waybill/Transport.java:151-152 sets time-outs only for connecting and reading. HttpURLConnection has none for sending, so it lasts until TCP gives up (about 15 minutes by Linux's defaults; not waited for). The client's turn is held meanwhile, so an outbox stops too.

**Fix.** An exchange runs on a thread of its own, and its caller closes the socket at a silence, a deadline, an interrupt or a close. In Python a slow answer no longer passes the deadline, and a close ends an attempt. The libraries had also refused a legal write that JSON makes longer than 1 MB.

**Cost.** A hand-over between threads for each request.

**Test.** `silent-node` in `clients/conformance`.
