# The check of marks and history

Status: a record of one build. The fixes that it led to stand, and its figures are that build's alone.

**Why.** [Conflicts became marks](../decisions/conflict-marks.md), and [the history lost its second text](../decisions/history-from-the-text.md). An independent check tried both over HTTP, on real processes behind links of 40 to 120 ms.

## What is promised, and how it was judged

Every character that the clients wrote was unique, and every request and answer was recorded. The oracle learns the order of characters from the texts that were read, and compares every pair of patches.
It takes a version's edits from the history, and holds those against the version's text and the acknowledgements. Where it cannot tell whether two patches met, it demands only what is certain.

| promise | what was compared |
| --- | --- |
| No meeting is missed, and nothing innocent is listed (8) | each conflict's range and rivals, at every version that a client saw |
| One version has one text, list and history (5) | the three sites' answers, and the same site's later on |
| `original`, `rivals` and `wordings` are whole, or say `cut` | the words that each rival sent and saw |
| A conflict is settled once | up to three settlements racing, also on old bases |
| Every change can be traced (9) | each entry's author and words; a range's entries against a lower and an upper bound |
| A revert leaves others' work alone | its suggestions at each site, against who wrote and deleted each character |
| Accepted words land where the list shows them | the list before, and the text after |
| An upgrade changes no answer | 0.2's lists and range histories, and this build's on the same stores |

The clients had 1 to 14 authors, old bases, up to three patches, runs of typing, suggestions, and copies of a fifth of their requests at other sites.

## The runs

| run | edits, accepts and settlements | lists | ranges | reverts | faults |
| --- | --- | --- | --- | --- | --- |
| calm | 1,060 | 1,326 | 416 | 40 | |
| faults | 2,283 | 2,817 | 861 | 81 | 12 |
| faults, after the fixes below | 2,955 | 3,574 | 1,078 | 98 | 11 |
| the same, with two nodes a site | 1,241 | 1,518 | 393 | 41 | 6 |
| purging, beside a flood of 496,000 | 808 | 1,014 | 247 | 1 | |
| `--history 40s`, beside a flood of 480,000 | 812 | 1,036 | 179 | 1 | |
| upgrade after a clean stop | 1,281 | 1,573 | 441 | 20 | |
| upgrade after a kill | 948 | 1,200 | 351 | 15 | 6 |
| upgrade, beside a flood of 276,000 | 106 | 143 | 89 | 1 | 52 |

The faults were kills of one site or all, stops, cuts, wipes and old disks. Across the upgrades, 4,575 lists and 1,269 range histories were the same, apart from `wordings`, `before` and `cut`.
Staged cases added 811 accepts with typing at their ends, 462 patches of up to 150,000 characters in texts of 1,500,000, and a crowd of 1,500 at one word.

No meeting of two authors was missed, no two sites differed, and no accept landed elsewhere than it was shown.

## What it found

| find | what came of it |
| --- | --- |
| A rival's author had a second edit in flight among the same words. Its words were in the other side's wording, and in none of their own. | [Wordings](../decisions/wordings.md) has the answer. |
| In a conflict that had been opened again, a wording lacked words that its side had seen, and was not `cut`. | It has the same cause, and [now says `cut`](../decisions/wordings.md#bystanders). |
| `original` repeated words with only two rivals, if their bases differed. | It is [now joined by characters](../decisions/wordings.md#bystanders). |
| One author's two replacements of a character were not listed if one came as several patches that touch. | Fixed. Calling each such patch a replacement was not enough: the range then left out the new words. A patch that only deletes is now marked together with those that it touches. |
| Two reverts put neighbouring deletions back in the wrong order. | Fixed: [reverts-order-1](../bugs/0.3/reverts-order-1.md), which 0.2 has too. |
| The history of a later rival's words does not go on to the words that both replaced. | Fixed: [range-rivals-1](../bugs/0.3/range-rivals-1.md), which 0.2 has too. |

In ten more documents, a range's history lacked a deletion whose characters lay inside it. Two of three that were traced fit `range-rivals-1`. The third was not explained, and the rest were not traced.

**Left out:** security, documents with structure, and the editor. A wording was compared exactly only for an author with one edit there. The run with expiry did not measure how much had expired. The oracle was not kept.
