# proxy-variable-stops-the-catalog

**State.** Fixed.

**Found by** an independent test with the tools that users have around them.

**How it showed.** With `HTTP_PROXY` or `HTTPS_PROXY` in the nodes' environment, the catalog never started, and nothing named the proxy. Writes worked. No test on loopback addresses could see it, since Go exempts those from proxies.

**Cause.** The catalog's member inherits the node's environment, and etcd's transport between members heeds those variables.

**Fix.** The member runs with `NO_PROXY=*`. We read every other place where the program makes a connection. Traffic between nodes never used a proxy.
Backups to S3 still use one, as they should, and so do the operator's commands to a cluster without TLS.

**Test.** `TestNodesIgnoreTheProxyOfTheirEnvironment`, whose nodes go by names.
