# LIMITS-1, 2 and 3: the check of raced formatting stopped a real contract

Status: fixed. An independent check of 51d006aa found all three.

| | how it showed | its cause |
| --- | --- | --- |
| LIMITS-1 | One change of font under Peak stopped the contract at all sites, and its Word file for over ten minutes. | Every deletion on an older base was a race, for a minute. Each took several passes over the text, and at 20,000 open races every edit was refused. |
| LIMITS-2 | With one edit in 300 adding a clause, Peak fell to 250 edits/s. | A split swaps a line's ID, which counted as formatting. Its race was compared with all the edits that its base lacked, in the whole text. |
| LIMITS-3 | Making one clause bold on a base 60,000 edits old cost 17 s of 503s, on four routes. | Each patch since the base measured the text from its start. Every heavy read waited for the check. |

**The fix** is [a new design of the check](../../decisions/races-in-their-lines.md).

| test | fails without |
| --- | --- |
| `TestAnEditWhosePlannerHasMergedTheFormattingIsNoRace` | the entry's `Merged` |
| `TestTwentyThousandOpenRacesRefuseNothingAndEnd` | the removal of the refusal; the lines' own comparison, without which it runs for hours |
| `TestARaceCostsOnlyItsOwnLines` | the same; it counts allocations and leaves, in a text twenty times as long |
| `TestAFontForTheWholeTextOnAnOldBaseComparesAndListsNothing` | the filter of replacements that kept their paint, and that of past deletions |
| `TestLinesThatAreTooManyToCompareAreListed` | the listing without comparing |
| `TestRacesEndWhileNewOnesKeepCostingSomething` | the ending of the races before the first loss. That was a lead: races ended only after a job that found nothing. |
| `TestBrushesDoNotDependOnTheLeaves` | any step over a leaf's edge. It compares a text of one leaf with one of tiny leaves. |

**What it cost.** An entry grows by 6 bytes if its base lacks some formatting and it deletes anything. A formatting of over 20,000 characters on an old base gets its items a round trip after its answer.
