# known-42: bounds that the contract did not have

The contract now states them.

Found by an independent check of f9f5be0.

## How it showed
A suggestion of 2,001 patches gets 413, as does one of over 4 MiB, or a request of 16 MiB on a budget of under 500 MB. Beyond 20,000 outdated suggestions, the oldest leave the list.
A search no longer makes a document too heavy: see [security-17](security-17.md).

## Cause
The deciding site compares a suggestion's words on its node's loop, and every listed suggestion is in memory. These bounds keep promise 11.

## Tests
`TestASuggestionHasUpTo2000Patches`. `TestTheOldestOutdatedSuggestionsExpire` shows the other bound.

## Tried and failed
A suggestion was made, listed, decided and merged with the bound taken away, in one run on a crowded machine:

| patches | memory | to list it | to decide it | to merge the decision |
| --- | --- | --- | --- | --- |
| 2,000 | 0.2 MB | 11 ms | 13 ms | 41 ms |
| 20,000 | 1.7 MB | 69 ms | 144 ms | 219 ms |
| 400,000, about as many as fit in 16 MiB | 34 MB | 1.6 s | 3.2 s | 7.2 s |

The deciding is on the loop, so other documents would wait for 3 s, against promise 11, and the accept could not be answered in 5 s. A higher bound would only move the refusal.

Two more ways were then tried on a text of 3 million characters, again on a crowded machine:

| 400,000 patches | memory | to decide it | to merge the decision |
| --- | --- | --- | --- |
| a guard for each | 33 MB | 2.0 s | 4.7 s, of which the patches take 2.0 |
| 2,000 guards of 200 patches | 7 MB | 75 ms | 1.4 s |

- **Deciding in a job** would take only the 2.0 s off the loop, so it was not built. The merge of the decision removes 1.6 million pins, and every site's text would be behind for all of that time, against promises 2 and 6.
- **Letting patches share a guard** is quick enough, but wrong. A guard has all the words between its patches, so deleting a character that no patch replaces made the suggestion outdated.
  The contract applies it "unless any of the words that it replaces or quotes have changed". That puts a false answer in the place of a clear refusal.

## The outdated ones
A list gives each suggestion's offsets at its version, which only its pins in the text can tell. A rewrite that loses is outdated, and stays until a person rejects it.
With 200 bytes for each, a tenth of Peak's 2,000 edits a second would add 3.5 GB a day. So in memory no fix is possible: the node would pass its budget, or the document refuse all edits.
Listing them from the history would give no offsets without following each through all later edits. That was not built.
