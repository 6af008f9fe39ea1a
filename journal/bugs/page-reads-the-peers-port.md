# page-reads-the-peers-port

**State.** Fixed.

**Found by** a review of the port, before 1.0.0.

**How it showed.** Without TLS, a web page that points its own name at a node could read the node's report on the peers' port.

**Cause.** That port refused only requests with an `Origin`, and a browser sends none with a GET to what it takes for the page's own site.

**Fix.** It also refuses a request with `Accept-Language`, which browsers add to all of theirs, and no node sends. A check of the host's name would have cut off nodes that know a peer by another name.

**Cost.** None.

**Test.** `TestAPortForNodesRefusesBrowsers` in `internal/transport/origin`. It sends a browser's headers, and runs no browser.
