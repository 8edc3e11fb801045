# deal-leads: two of their changes ignored what we had done since sending

**Found by** a tester who played a deal through the API, on three real nodes. Each was seen once.

**How it showed.** A change that we accepted after sending came back as outdated. Their change of a clause's alignment also took back the level that we had given it since.

**Cause.** Any change to words that we had changed was outdated, even the same change. A paragraph was given their whole shape.

**Fix.** A change that we have made too, with the same look, is left out. So is a property that only we have changed.

**Cost.** None.

**Test.** `TestAChangeThatWeAcceptedAfterSendingDoesNotComeBack`, `TestTheirNewAlignmentLeavesTheLevelThatWeSetSince`.
