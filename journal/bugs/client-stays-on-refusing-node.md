# client-stays-on-refusing-node

**State.** Fixed.

**Found by** an independent test of the clients.

**How it showed.** A new token key had missed one node of three. The Java, Python and TypeScript clients that happened to use that node sent nothing, for as long as they ran.

**Cause.** A refused token ended the call, and the next one went to the same address.

**Fix.** A client leaves such a node, and a call ends only at a second refusal with no answer about its shard in between, or when the renewal fails.
A `FORBIDDEN` that names the shard is believed at once: that node has taken the token, which is for another name.

**Cost.** A bad token costs a connection more for each call. A client whose renewal fails loses one call to such a node.

**Test.** The conformance case `refusing-node`.
