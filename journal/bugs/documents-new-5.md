# documents-new-5: an old suggestion is accepted beside an edit that left no words (open)

## How it showed
Found by a tester of the fix of [documents-new-4](documents-new-4.md), in 4 of 250 random cases. Ann types "zz" before her own suggestion, and Bob deletes one of them.
With a usable base the accept is listed as a conflict. With an expired one it is accepted, and nothing is listed. None of Bob's words are there, and no character of the base has gone.

## Cause
The margins show only what is visible between them and the patch, and whether their own characters have gone.

## Tests
`TestBugAnOldSuggestionIsAcceptedBesideAnEditThatLeftNoWords`.

## Not yet tried
To ask the history for every accept on an expired base, and not only when a margin is dead. That makes each such accept wait for the index, and outdates every suggestion that is older than the history.
