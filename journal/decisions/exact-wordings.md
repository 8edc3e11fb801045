# Wordings that are exact, or say so

Status: stands.

**Problem.** A late rival's [wording](wordings.md) had the words of rivals that a settlement had closed. A bystander's words went to sides that never saw them. And `original` repeated words, 198 times in an independent check's 2,522 conflicts.

**The law.** A wording is the whole range as it would read had only that side written. If that is not known, the conflict is `cut`, and the wording only lacks words. `original` has the old range and each rival's deletion, unbroken, and no piece twice.

## A reopened conflict

Only the first and the last of these were built.

| option | verdict |
| --- | --- |
| Leave out what lies under the settlement, and say `cut` | Honest, but Cat's wording is "90" and not "90 days". It remains for a conflict that was crowded or had a bystander when it was settled. |
| When the second of the two arrives, quote the late rival's base across the settlement's span | That base may be below one site's watermark by then, and one version would have two lists. |
| Keep the old range with the settlement, and find the late rival's quote in it | An insert has no quote, and matching guesses. |
| Count the closed rivals as open again | It lists edits that a person has settled. |
| **The settlement recalls the spans that it closed, and the scene keeps those while the settlement is a rival** | Chosen. The usual reading then gives every wording, and the special rules for late sides went. |

A settlement reads its conflict once as it is applied, and keeps 8 bytes for each closed rival. One that gets no rival leaves nothing after its sweep. An actor grew from 72 bytes to 80, which is the same size class.

## Bystanders

To know them always, a merge would have to find each author's own concurrent patches, which it skips so that one author's flood is cheap. We did not build that.
Their words are now in no wording, since a side is only edits that are based on each other. Words that are put back from a quote are left out for a side that may have seen them deleted.

## Copies

An independent check found one version with two lists. A deletion was logged at two sites, and the characters knew only the copy that the version lacked. It counted all the same, once it had arrived.
A scene now notes which copy deleted. That takes no more memory, and a byte of the image only for an edit with copies.

## Crowds

A crowd could look exact when it was not: if rivals on two bases deleted equal words side by side, if one insert had seen another, or if an author had since written as many other characters. Those are now cut.

## The original

Two rivals may delete "within 30 days" and "within 31 working days". No string has both unbroken and each word once. We first kept each word once: "within 30 days … 31 working". That needed a weaker check in the model and the simulator, which require each deletion unbroken, as a program written for 0.2 may. And "31 working" is a phrase that nobody had read.
So the deletions stay whole, and those checks as they were: "within 30 days … within 31 working days". Such a repeat is two true quotations, and was never a wrong answer.

## How we know

`TestWordingsAreExactOrCutAndNeverHaveAnothersWords` judges by characters that are never purged, and shares no code with the reading of scripts. Four authors edit and settle on any earlier version, and a tenth of the histories have bounds that make crowds.
It judges the sides that are one edit. In 150,000 histories, 81,668 conflicts were exact and 14,540 cut, and none broke the law.
It found two mistakes of our drafts: restored words shown to a side that had seen them go, and a bystander's words put back from the quote of a rival that had deleted them.
`TestAgreesWithModel` passed 1,000 histories, which shows that sweeps, copies and restarts do not change what is recalled.

Sides of several edits escaped that law. A key that was typed after its author had seen a rival's deletion has those words in its span, and its wording lost them: "60" for "60 days". A span now replaces only the words that its base had.
It showed on real nodes once edits were seen after one trip.

## Sides of several edits

The law now judges every side whose edits are each based on the one before, and the order of its words too. Up to four people type, backspace and retype at three sites that hear of each other late, with sweeps between.
Plain typing broke nothing: in 50,000 histories, 47,460 conflicts were exact and 5 cut. The wider law found four other mistakes.

| mistake | mended |
| --- | --- |
| An insert was placed in a quote by its neighbours, though a bystander that had seen it may delete one. It landed on the wrong side, uncut. | A place is sure only if what is left of the quote allows no other. |
| In a crowd, an insert went before the old words if those began the text. That was cut, but a cut wording may only lack words. | It stands alone. |
| A side kept words that its own edit had deleted, if another had deleted them first and a settlement that is a rival had closed both. | A recalled edit joins its author's side. |
| The same, if the settlement is no rival: "fiftyforty days". | Words beside such an edit, that another deleted at the same time, are left out, and the conflict is cut. |

For the last we also considered having a settlement mark every span around its range. It would have to search all the leaves before it.
A patch of a closed edit that only deleted what another had deleted first leaves no trace. It then counts as no part of its side.

After these, the law held in 120,000 histories of rewrites, and in 37,500 each of typing amid settlements and under a shared name. Of those two, 5% and 15% of the conflicts were cut.
The judge has one wider excuse than before: words may be missing if every rival over them had seen them deleted, even by different edits.
