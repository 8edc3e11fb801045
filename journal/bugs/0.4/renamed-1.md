# renamed-1 and rota-2: "cannot tell" was answered as "different"

Status: fixed. In an erased document a renamed retry still gets 409, which now says that it may have been applied.

## How they showed
A retry of an applied edit got 409, with the advice to use a new ID. That would have applied and charged it twice.

- [renamed-1](../0.3.1/renamed-1.md): a person's real name had changed, the edit had only deleted, and it had left the history while its base was usable.
- [rota-2](../0.3.1/rota-2.md): a `replace` from 0.1, whose quotation has several matches now that all forms of a quote match each other.

## Cause
A replica keeps only a hash of an edit. Where a retry cannot be hashed as it first was, the node looked in the history, and took "not there" for "another edit".

## Options
| | |
| --- | --- |
| Only change the 409's words | The contract wants 200 for a retry, and in both cases the node can know. |
| `duplicate` whenever the history lacks the edit | Tried before, as halves-3: any other edit under a used ID then gets 200, and is silently dropped. |
| Leave the real name out of the hash | Two sites could then apply copies under different names, and differ for ever. |
| Keep a table of each login's former names | It would need its own replication, and would not cover earlier edits. |
| **Find what the first copy was, and let the replica compare the hash** | Chosen. |

We had believed that the text knows only who *inserted* its words. But any patch since a usable base may yet get a rival, so the text keeps its ID and its author's name for the conflict's sake.
`Frozen.AuthorsOfEdit` reads that. Suggestions, comments and replies have their authors in their pins.

For rota-2 the base is usable, so the patch of 0.1 can be made again: the one place that has the quotation's exact characters.
Such a try is made only after a 409, so it can be recognised and never applied.

## What is left
No name is left in an erased document, nor for an edit that changed only formatting, or a decided suggestion, that has left the history.
The names that the text does have are tried, and the bare login. If none fits, the 409 says that the edit may have been applied, and advises no new ID.

Of our clients, only TypeScript's `isRefusal` invited a new ID after `id_reused`, and it no longer does. MCP and the page already did not.

## Tests
In `conformance`: `TestARenamedRetryIsKnownThoughItOnlyDeletedAndHasLeftTheHistory`, `TestRenamedRetriesOfReviewsAreKnownOrNeverSentToANewID` and `TestAReplaceThatHasBecomeAmbiguousIsKnownThoughItIsNotInTheHistory`.
The last stands for 0.1 by an edit with the same patch, whose history has expired.
