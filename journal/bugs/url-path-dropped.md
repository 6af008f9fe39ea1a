# url-path-dropped

**State.** Fixed.

**Found by** an independent test of the clients, by reading.

**How it showed.** Given `https://gateway/east`, the Java, Python and TypeScript libraries sent their writes and tokens to the gateway's root, which may be another cluster.

**Cause.** They used only a URL's scheme, host and port.

**Fix.** A URL with a path, a query or a user gets an error when the client is made.

**Cost.** A program that gave such a URL and worked by luck must drop that part.

**Test.** The conformance case `url-with-a-path`.
