# Conflicts as marks

**Problem.** [Claims](conflicts.md) are two thirds of a busy text's memory and three quarters of its image. One search among them, for patches that cover a place, grows with the rate, and is why one document collapses near 12,000 edits a second.
The design's prototype kept a bit on characters instead, but only on top of *ranks*: a character's index among all that were ever inserted. Its rule differed from ours on 0.4% of characters, and had no settling, copies or old versions.

**Decision.** Marks need no ranks, and no second look. They can be made at merge time, exactly, in today's engine, by the rule below. **It is modelled, and not yet built:** the text still uses claims. [Wordings](wordings.md) were built first, since they were a wrong answer.

## The rule

A patch's *span* is the gaps between its two neighbours in its base. Two patches are rivals if neither's base has the other and their spans share a gap. If they have one author, both must replace a same character.
That one sentence takes the place of today's three ways to meet, and of the exception for patches that are born in conflict. It is symmetric, so the order of arrival cannot matter.

It lost on paper before, because each of k inserts at one place covers all the others. The cure is that nearly all of a crowd need not be found again:

1. Each patch stamps its span. A gap keeps two stamps for each site: the latest, and the latest by another author.
2. The site that logs an edit says whether it is *born* in conflict, from the stamps alone. Its newest version is just what the edit's entry has seen, so the latest stamps are enough there, and nowhere else. A born patch is marked at once.
3. A patch that is not born stays findable for later rivals to tell, and keeps the first rival from each site.
4. A born patch stays findable only until every site has seen it, for the patches that cross it on the links. Two born patches never look at each other.
5. A settlement closes the marks that its base lists, and is the rival of any author's.
6. A new character's gaps inherit what the gap had that it splits.
7. A run of purged characters leaves one fence, and the gaps after that pool what they have.

The entry needs one bit for each patch, which is one more of `document.Facts`. An entry without it can be treated as not born, which is slower and as exact.

## How we know

[`check/model/marks`](../internal/check/model/marks) plays three sites against an oracle that compares every pair of patches by characters that are never purged. Each site's list of every usable version must be the oracle's: the ranges, and who is in each.
Histories have copies at several sites, edits that cross, settlements on old bases, conflicts with no living text, purging at different times, and restarts. 4,000 random histories of 100 steps pass.
So does every history of two entries on three characters, and of three entries on one (153,640 states), at two sites.

| without | first seed that fails | why |
| --- | --- | --- |
| the second stamp | 4,900 | An author's own patch hides a rival's, which is born and has left. |
| stamps on replaced characters | 1 | Two runs of one agent are not listed. |
| telling the earlier patch | 0 | The list depends on which came first. |
| a rival from each site | 0 | A version that has only the second rival lists nothing at one site. |
| born patches staying | 0 | A patch that crossed one is missed. |
| a settlement being its own author | 0 | The settler's own late edit does not open the conflict again. |
| inheriting | 0 | A patch inside unseen words misses the span that covers them. |
| pooling | 0 | A conflict with no living text vanishes. |
| the fence | 347 | **Our first draft had none.** A span that opened after a purged character took in words that were inserted before it, at the sites that had purged. |

**The model leaves out** cost, edits of several patches, the folding of marks into a bounded list, details, and the real merge rule (it uses RGA). A restart only forgets what the others have seen.
That the cost is flat is reasoned, not measured. A told patch must be passed over by each site once it knows, and one author's streak as piles do today. While a site is silent, born patches stay findable up to the window's length.

## Options that lost

| option | why not |
| --- | --- |
| Find rivals by their segments, and keep nothing | A segment records one deletion from each site, and says nothing of how far its patch reached. The earlier patch's span could not be marked. |
| Keep only two ends for each patch, and sweep for overlaps when somebody asks | Merging is then free, but an acknowledgement's `overlap`, a settlement and every read of passages would each need that sweep. |
| A second look, once all three sites have an edit | One version would have two lists, before it and after. |
| Ranks | They make images small. They do not relate two patches with different bases, any more than offsets do, without every edit between. |

## Details from the log

An entry now has what it deleted, so a mark could keep only its latest 20 dots, and read `rivals` and `original` from the log. That is the only way that we see to an image of 7 MB. It has three prices, none yet paid:
a page of conflicts would read most of a busy document's segments; a refilled site would answer 503 until it has them; and expiry would have to keep the entries that open conflicts name.
`wordings` cannot come from the log without a replay, so a conflict that is not crowded keeps [its scene](wordings.md). A scene has all its words, so only crowded conflicts would need the log.
