# known-18: an old comment's range was a guess, and did not say so

Status: fixed.

**The problem.** A comment of format 8, or a very long one of 0.2, [did not record all its characters](../0.2/known-18.md). Once those that it knows are gone, its range is searched for the words of its quote. That errs both ways: another's "after" keeps it alive, and one letter of its own does not.

**Why it is marked, and not solved.** The text has forgotten which characters were there. The history could tell, but it expires, and sites have different parts of it, so one version would have two lists.

**The fix.** Just when that search decides, the comment has `unsure`, whether the guess keeps its range or empties it. It is not unsure while a character that it knows is left, if it knew them all, or if a conversion's cover shows that nothing old is left. The clients and MCP pass it on, the command prints it, and the page's card quotes the original words.

**Not taken.** Always keeping the range of such a comment. Most guesses are right, and the contract wants it empty once its words are gone.

**Tests.** The marked test wanted the right range, which nobody can know. `TestAnOldCommentsRangeIsRightOrUnsure` takes its place, has its case among 300 seeds, and fails without the mark. The card's test is in `web/browser/kept.test.ts`.
