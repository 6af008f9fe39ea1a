# salvage-forgets-the-cut

**State.** Fixed.

**Found by** an independent test of the second round of fixes to restarts.

**How it showed.** Both holders of a write had the ends of their logs garbled, cut them off, and were then set aside. `salvage` reported "the whole log", and the write was lost with no loss accepted. No release had this verb.

**Cause.** `salvage` judged only the log's bytes, which are sound again once the node has cut the garbled end off and gone on.

**Fix.** It reads the identity that was set aside, which notes the cut, and then needs `--accept-loss`. If that identity is damaged too, nothing tells.

**Cost.** None.

**Test.** `TestDataThatIsBroughtBackRemembersThatItsLogWasCut` in `directory`.
