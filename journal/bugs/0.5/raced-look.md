# raced-look: raced formatting that was lost and not listed

Status: fixed, but for one request that both cuts and types. An independent check of 51d006aa classed it, from the notes of the earlier fixes.

| case | cause | fix | test |
| --- | --- | --- | --- |
| Words are typed over the cut before its paste. | The difference of two versions joined the cut and the typing, which then looked like a replacement that had kept its look. | The text knows which edit deleted and which inserted. New words are heirs only of what their own edit deleted. | `TestACutThatIsTypedOverIsListed`. `TestFormattingThatRacedWithAnyCutIsListed` has lost its excuse for this case. |
| The words that moved are beyond the 1,000th stretch. | The search for moved words had that bound, and said "no" beyond it. | Each line is compared by itself, and a deletion with no heir is listed with no search. | `TestAWideFormattingOnAnOldBaseListsTheWordsThatHaveMovedOutOfIt` |
| All of a line's words leave its first style behind. | Only a deleted line end counted. | So do all the line's words. | `TestWordsThatLeaveTheirLinesFirstStyleAreListed` |

**What it cost.** Of 40,000 random rounds, 4.2% list an item though no word lacks anything. With 51d006aa it was 4.0% of 20,000.

**What is left.** One patch that deletes words strictly inside a raced formatting, and inserts others, is taken for a replacement. The page sends the keys of one round trip as one patch, so a cut and the next key can be that.
A later paste then lacks the formatting, unlisted. Nothing in the request tells the two apart, and listing every such patch would list every raced replacement. The page would have to send a cut as an edit of its own. See `cut-and-key` in the known issues.
