# go-believes-a-gateways-refusal

**State.** Fixed.

**Found by** an independent test of the clients, after the first fixes to 1.0.0.

**How it showed.** A gateway answered one upgrade with 403 and a page. The Go library ended a sound write as `ErrInvalid`, and failed a consumer.

**Cause.** The library made a refusal of the status alone.

**Fix.** Only a node's answer is a refusal. Any other 401 asks for a new token, and ends no call. A quoted page is cut short, and loses the token.

**Cost.** None.

**Test.** `TestAGatewaysRefusalSettlesNothing` in `client`.
