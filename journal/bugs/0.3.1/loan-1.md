# loan-1: reads got 503 at a site that borrowed a text

Found by a tester of stalls-4's fix, which caused it, with loan-2.

## How it showed
A healed site gave a borrowed text, and was cut off again before it had its own copy. That document's watches, searches and lists then got 503 (loan-1). On a line too narrow for the loan, a plain read got 503 and not the stale text (loan-2).

## Cause
Only a plain read can use the loan, and the site's own text would be a step back. In loan-2, the read's patience began anew after the wait for the loan.

## Fix
Borrowed versions are now kept apart from those that were shown. They bind only plain reads, which the contract forbids to go back, and quotations that an edit will use. Anything else may have the earlier text, marked stale, as in 0.3. For loan-2, that wait now counts.

## Cost
A stale search, list or watch can be older than a plain read before it. Each names its version.

## Tests
`TestAHealedSiteHasTheTextBeforeItsCopyAndKeepsItIfItIsCutOffAgain` and `TestTheWaitForALoanCountsAgainstAReadsPatience`.
