# escaped-page-stops-libraries

**State.** Fixed.

**Found by** an independent test of changes.

**How it showed.** With events full of control characters, a Python consumer asked for the same page of 3 MiB for ever. A read of many records did the same until its deadline, in Java and TypeScript too.

**Cause.** Nodes bound answers as protobuf, and JSON takes six bytes for such a character. The libraries took over 16 MiB for no node's answer.
A node with `--memory 256MiB` did not even send such an answer to `POST /v1/records`: it was larger than a name's whole share of the buffers, so each attempt got `OVERLOADED`.

**Fix.** The libraries take 64 MiB. A node sends one such answer at a time outside its buffers. To let it pass only its name's share was tried, and is too little: it is larger than all the buffers of such a node.
A bound at the node would not do for records, which are all or nothing, and are promised up to 3 MiB.

**Cost.** A false answer can take four times as much of a client's memory. A node with under 1 GiB can hold one answer of about 20 MB more.

**Test.** The conformance case `escaped-answers`.
