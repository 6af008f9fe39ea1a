# many-records-fill-their-own-link

**State.** Fixed. Version 1.3.0 has it.

**Found by** the conformance case `escaped-answers`, when CI first gave it 16 cores in place of 7.

**How it showed.** A read of 48 records with 60 KB each was refused with `OVERLOADED`, "the owner's link to this node is full", on an idle cluster. Every retry met the same refusal, until the library gave up.
It failed in three languages of three on 16 cores, also with nodes of 1.3.0, and passed on 7.

**Cause.** An owner refuses a large answer if its link has no room just then, so that reads don't crowd out log entries. The request's own answers had filled the link.
One refused record refused the whole request, and the client's retry made the same burst. We did not trace why nodes with fewer threads escape; they probably spread the answers over more rounds.

**Fix.** The node that gathers the records keeps those that it has, and asks again for the ones that did not fit. It refuses the request only if a whole pass brings no record. A request with `partial` already made progress, and is unchanged.

**Test.** `TestRecordsThatFillALinkAreReadInSeveralPasses` and `TestRecordsAreRefusedIfALinkStaysFull`.
