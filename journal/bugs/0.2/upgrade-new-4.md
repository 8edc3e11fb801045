# upgrade-new-4: in a store that format 8 converted from 0.1, the text at a time had later words

## How it showed
Found by a tester of the operator's tools, who went from 0.1 to f9f5be0 and then to this build. The text at a time before the last edit of 0.1 had that edit's words, where it should be 410.

## Cause
Edits of 0.1 have no time, and are kept out of the history by a mark that only this build's converter sets. Without it they counted as made in 1970.

## Fix
An edit of format 8 with no time is kept out too. Its conflicts stay as that format found them.

## Tests
`TestNoTimePicksAnEditThatFormat8Converted`.

## Cost
Such edits leave the history, where they had no true date.
