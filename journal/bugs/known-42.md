# known-42: bounds that the contract does not have (open)

## How it showed
A suggestion of 2,001 patches gets 413, as does one of over 4 MiB, or a request of 16 MiB on a budget of under 500 MB. Beyond 20,000 outdated suggestions, the oldest leave the list.
A search no longer makes a document too heavy: see [security-17](security-17.md).

## Cause
The deciding site compares a suggestion's words on its node's loop, and every listed suggestion is in memory. These bounds keep promise 11.

## Tests
`TestBugASuggestionOfManyPatchesIsRefused`. `TestTheOldestOutdatedSuggestionsExpire` shows the other bound.

## Tried and failed
Nothing was built. To lift them, suggestions must be decided in jobs, and outdated ones listed from the disk.
