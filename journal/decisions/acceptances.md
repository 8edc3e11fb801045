# An acceptance has two bases

Status: stands.

## The problem

Three laws should hold together:

1. A suggestion's listed state and preview are what accepting it at that version gives.
2. Its words look as the export shows them.
3. It conflicts as the same edit would on its author's base.

An edit had one base, so the deciding site chose. On the author's base it kept the third law and [broke the second](../bugs/0.3/accepted-look-1.md). It also needed sides in the merge rule, and ordered keys, to land where the list showed it.
On the newest text it could list no conflict, so it [refused what the list had offered](../bugs/0.3/pending-beside-1.md). And where its margins saw nobody, it broke the third law: an independent check found one missed meeting, two missing rivals and one wrong wording in 2,522 conflicts.
No test of the margins can mend that, since the rival may arrive after the acceptance.

## Options

| | verdict |
| --- | --- |
| List a suggestion with an edit beside it as outdated | No. The contract outdates only changed words, and typing beside the other side's change would drop it from our answer. |
| Accept with no conflict, since the reviewer saw both | No. Promise 8 is about the authors, and "accept all" sees nothing. |
| Log on the author's base, and give the looks a second one | Not built. Pins, paints, reverts and the history all read an edit's base, and the sides would stay. |
| Replay the log from an expired base, and merge there | Not built. It is exact, but takes about 6 s for the 250,000 edits that expire a base, at the measured rate of replay. |
| **Log on the newest text, and give the marks a second base** | Chosen. Only the search for rivals and the watermark read it. |

## The design

An acceptance has a `text.Proposal`: its author's base, and its patches' offsets there. It marks its spans on that base, and its excerpt names it, so later rivals and wordings see an ordinary edit.
If its first neighbour has been deleted, its words go after that character, where any other insert would go before it. Otherwise they would lie outside their own span, and be in every wording.
The sides, the ordered keys, and two reasons for refusing went.

If the base has expired, or the suggestion came in a file, [its lookouts](lookouts.md) name the rivals. For one from before format 12, which has none, the asking site reads the history. The request names the rivals up to that version, which becomes the Proposal's base, so the text finds any edit that races with it.
The text keeps such a conflict as it keeps a crowded one. It has no scene, and says `cut`.

The history goes back to where the patch lay at its base, and then forwards. Going only backwards cannot tell a deleted neighbour from a deleted character beyond it.
A first version let the import's own insert widen the span, and listed the whole document. Only a test on real nodes showed that.

## Checks

- In random histories with a late rival, an acceptance lists the same conflicts, rivals and wordings as a merge that lands in the same place, before and after a sweep.
- In 20,000 histories without races, the history named the same rivals and range as a merge.
- The history knows where an edit took effect, and not its neighbours. In 10,000 histories in which three authors raced within 14 characters, it differed from a merge in 69: in 22 it named nobody where a merge did, and in 27 the reverse.
  That is [the rule that an expired base already had](../bugs/0.2/garble-beyond-a-neighbour.md). It is why new suggestions have lookouts. For the others, the history now [reads the bases in the log](../bugs/0.3/old-suggestion-1.md), and misses none.
