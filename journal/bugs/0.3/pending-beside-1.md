# pending-beside-1: a suggestion is listed as pending, and its accept is refused

The law is that a suggestion's listed state and preview are what accepting it at that version gives.

## The first fixes
- A deletion within its words came back by a restore, a paste or a revert of plain text. The list compares words, but the deciding site compared characters, and only an undo left a sign that words had returned.
  That site now takes words that read the same for returned ones, and accepts on the newest text. `if_unchanged` still compares characters, since at most one rival may win.
- A restore of plain text wrote the whole word again, and so deleted the characters that held the suggestion. It now goes by slices if a suggestion has lost any words (`HasLostWords`).
- One whose words had come back among other neighbours was listed as pending. The list now reads its margins too (`hasReturnedAmongOthers`).

`TestAcceptingGivesWhatTheListShows` holds the law on 3,000 random histories, and `TestASuggestionComesBackWithItsWords` on real nodes.

## What they left
An acceptance on the newest text could list no conflict, so it was refused if an edit lay right beside it. The list did not foresee that in three cases.

| It cannot be accepted on its base, because | Why the list does not say so |
| --- | --- |
| that is too old | That depends on the time and the site, and a list is the same everywhere at one version. Who deleted a neighbour is only in the history. |
| its inner words were changed back, not by an undo | That leaves no pin, and the text forgets it with the base. |
| it came in a Word file | The list could tell. But no export has an outdated suggestion, so typing beside the other side's change would drop that from our answer. |

An acceptance now [lists its conflicts on the newest text](../../decisions/acceptances.md), so none of the three is refused. `TestASuggestionWithAnEditBesideItIsAcceptedAndListsTheConflict` has them.
