# refused-consumers-count-as-taken

**State.** Fixed. The fault was the test's.

**Found by** runs of the tests of real processes on crowded cores.

**How it showed.** `TestConsumersThatNeverReadKeepNoWriteOut` opened 2,020 connections before its probe was refused, and said that the node takes any number of consumers.

**Cause.** A full node also refuses consumers that wait, when their next pass finds no memory. That makes room for the probe. The test counted those as taken: in one run, 1,014 of 1,414.

**Fix.** It leaves out those that were refused. The limit is still 2,000, and a node without a bound would still fail it.

**Test.** That one.
