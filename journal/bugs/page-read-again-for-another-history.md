# page-read-again-for-another-history

**State.** Fixed.

**Found by** reading the code, after 1.0.0.

**How it showed.** It was not seen on real nodes. A read of one history could go on until it timed out, if another history of its record was deleted again and again.

**Cause.** A page is read again if its positions may have been used again meanwhile. The owner watched for that by record, and not by history.

**Fix.** It watches by history.

**Cost.** None.

**Test.** `TestAPageIsNotReadAgainForAnotherHistorysEnd` in `owner`.
