# documents-new-5: an old suggestion was accepted beside an edit that left no words

## How it showed
Found by a tester of the fix of [documents-new-4](documents-new-4.md), in 4 of 250 random cases. Ann types "zz" before her own suggestion, and Bob deletes one of them.
With a usable base the accept is listed as a conflict. With an expired one it was accepted, and nothing was listed. None of Bob's words are there, and no character of the base has gone.

## Cause
The margins show only what is visible between them and the patch, and whether their own characters have gone.

## Fix
The author's own words there are now a doubt, as a dead margin is, and the history is asked whether anybody else has been among them (`review.Text.Check`).
Every accept says at which version it was checked. If a doubt arises after that, the request lapses and is sent again. Before, such a race outdated the suggestion for its own author's deletion.

## Tests
`TestAnOldSuggestionIsNotAcceptedBesideItsAuthorsWordsThatAnotherHasCut` (removed in 3f84afa9) is the reproduction. `TestAnAcceptLapsesIfADoubtArisesAfterItsCheck` (removed in 3f84afa9) is new, and so are four cases of `TestAnOldSuggestionConflictsOnlyWithAnotherAuthorsEdits`.
`TestAnOldSuggestionIsOutdatedOnlyByAnotherAuthorsWordsBesideIt` (removed in 3f84afa9) now gets the history's word wherever a node would ask for it.

400 random cases were run on real nodes, with a usable base and with an expired one. All 63 that listed a conflict in the first run were outdated in the second. So were 3 that listed none, in which the other author had been one character further off.

## Cost
Such an accept waits for the index, and is outdated if the history no longer reaches back to the base.

## Where nothing at all is left
Bob types beside the suggestion and deletes that again, or deletes all that Ann has typed there. The accept then gives just the words that Ann proposed, between the very characters that she saw, so nothing is garbled.
But the contract would list a conflict.

So a margin now remembers whether any patch that the suggestion's base lacks has had an end on its side of its character (`text.Watchful`). If one has, that is a doubt too, and the history is asked.
A suggestion that nobody has come near still needs no history. One that an earlier format stored does, since its margins do not know.
`TestAnOldSuggestionConflictsWithAnEditThatHasLeftNothing`, and five more cases on real nodes.

## Tried and failed
**Asking the history for every accept on an expired base.** That was built, and finds the case. But a busy node indexes only in its spare time.
After 503,000 edits, with three nodes on two cores, the accept of a suggestion that nobody had come near got 503 for 8.4 s, where a rejection took 21 ms. At Peak every suggestion is that old after two minutes,
so all reviewing would wait for the index, and stop for minutes after a refill (known-31). Nor does it list the conflict: it answers `outdated` for words that have not changed.

The characters cannot tell. Once they are purged, they are the same whether or not anything was typed and deleted there.
