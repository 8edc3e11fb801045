# known-42: bounds that the contract does not have (open)

Found by an independent check of f9f5be0.

## How it showed
A suggestion of 2,001 patches gets 413, as does one of over 4 MiB, or a request of 16 MiB on a budget of under 500 MB. Beyond 20,000 outdated suggestions, the oldest leave the list.
A search no longer makes a document too heavy: see [security-17](security-17.md).

## Cause
The deciding site compares a suggestion's words on its node's loop, and every listed suggestion is in memory. These bounds keep promise 11.

## Tests
`TestBugASuggestionOfManyPatchesIsRefused`. `TestTheOldestOutdatedSuggestionsExpire` shows the other bound.

## Tried and failed
A suggestion was made, listed, decided and merged with the bound taken away, in one run on a crowded machine:

| patches | memory | to list it | to decide it | to merge the decision |
| --- | --- | --- | --- | --- |
| 2,000 | 0.2 MB | 11 ms | 13 ms | 41 ms |
| 20,000 | 1.7 MB | 69 ms | 144 ms | 219 ms |
| 400,000, about as many as fit in 16 MiB | 34 MB | 1.6 s | 3.2 s | 7.2 s |

The deciding is on the loop, so other documents would wait for 3 s, against promise 11, and the accept could not be answered in 5 s. A higher bound would only move the refusal.
To lift them, suggestions must be decided in jobs, and outdated ones listed from the disk. Neither was built.
