# rota-2: the retry of a replace from 0.1 gets 409

**Open, with no marked test.** Found by an independent tester, on real processes. No fix was tried.

## How it showed
After an upgrade from 0.1, the retry of an applied `replace` can get 409 if its quotation has become ambiguous.

## Cause
By reading, `isReusedHere` takes an edit that is not in the history for another request's, but 0.1 kept none.
