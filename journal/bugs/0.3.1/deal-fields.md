# deal-fields: a repeated price went stale, and a new page number became fixed words

**Found by** a tester who played a deal through the API, on three real nodes. Each was seen once.

**How it showed.** We changed a price that a reference repeats. The copy kept the old one, unlisted. And a page number that they added to a footer went out as "Page 1 of 1".

**Cause.** Only references to numbers were compared with their targets, and only those stayed fields among the new words of a header.

**Fix.** An import records where the repeated words end, and the reference is listed as `out_of_date` once they differ. A document that 0.3 imported lacks that record, and is as before. Page numbers stay fields as references do.

**Options that lost.** Writing the new words into the copy would change agreed words unseen.

**Cost.** Rewording a heading that a reference repeats now lists that reference, and so holds back a turn until it is confirmed.

**Test.** `TestAReferenceIsListedOnceTheWordsThatItRepeatsHaveChanged`, `TestAPageNumberThatTheyAddStaysAField`.
