# known-18: a comment outlived its words, a rejected rewrite's retry said `outdated`, and a few legal IDs could not be used

Found by an independent check of f9f5be0.

The order of history is in [operator-9](operator-9.md), and the spreading of bold in [known-43](known-43.md).

## How it showed
- A comment on "thirty days" ended up on "working ", which someone else had put between the two words before they were deleted.
- An outdated rewrite was rejected and left the list, but its retry still said `outdated`.
- A suggestion named `/`, `.` or `..` could not be decided, and a revert's ID of over 120 characters got 400.

## Cause
- A comment had pins only at its two ends, and the text forgets when each character came. So nothing told its own words from others between those.
- The verdicts were tested in the wrong order.
- Go's router cleans such a path, or takes `%2F` for its end. A revert kept room for its suggestions' numbers.

## Fix
- A comment has up to 32 more pins, on characters inside it (`review/gone.go`). Its words are gone once all its pins' characters are. If it has characters without a pin, its range must also have none of the words of its quote.
- `rejected` goes before `outdated`, and `docs/review.md` says so again.
- Those three IDs are shielded from the router. A path may have a revert's ID with a number after it, though that is longer than a client's ID.

## Tests
`TestACommentWhoseWordsAreGoneHasNoRange`, `TestTheRetryOfARejectedRewriteSaysSo` and `TestIDsThatLookLikePathsOrAreLongCanBeUsed` failed before.
`TestACommentKeepsItsRangeOnlyWhileSomeOfItsWordsAreLeft` and `TestTheSuggestionsOfARevertWithTheLongestIDCanBeDecided` are new, and the simulator now requires an empty range of every comment whose characters are all gone.

## Cost
About half a kilobyte of memory more for each comment. The new pins have the kind of a comment's end, with data; old comments are read as before.

## Found by an independent check
- The search took a comment for gone while a whole word of it was left, if somebody had typed into that word or right up to it ("Tenant" in "Tenants"), or if what was left were signs. Before the search, such a comment had kept its range.
  Now a word counts wherever its letters stand in order (together, if it has up to three), and so does each sign. The cost is that a long comment keeps a range more often when its words are gone. `TestACommentWithoutWitnessesKeepsAWordThatIsLeft` failed before.
- A browser takes `.` and `..` out of a path itself, so the editor could not decide a suggestion with such an ID. The TypeScript client now sends the NUL that shields them. `web/test/review.test.ts` tests the path, and `TestIDsThatLookLikePathsOrAreLongCanBeUsed` that a node takes it.

## A pin for every character
With 32 witnesses the answer was exact only up to 34 characters, and never for a Word file's comments. A comment on up to 2,000 characters now has one on each, and so have those of a file, up to 200,000 in all.
The witnesses of comments that overlap are read once, and a page of comments stops reading at the end of its last. Older comments read as before.

Tests: `TestALongCommentKnowsItsOwnCharacters`, `TestCommentsThatOverlapLoseTheirWordsOneByOne` and `TestAnImportedCommentKnowsItsOwnCharacters` (docx).
It costs about 18 bytes of memory for each commented character, and the comment is admitted as an edit with that many pins. Comments on the very same words slow the edits there. In one run on a crowded machine:

| comments | an edit among them | the same, while a reader holds the text | listing them |
| --- | --- | --- | --- |
| 100 on 200 characters | 0.03 ms | 0.2 ms | 1 ms |
| 100 on 2,000 | 0.2 ms | 4 ms | 7 ms |
| 1,000 on 2,000 | 2 ms | 39 ms | 137 ms |

## What is left
A new comment is now [a key of its characters' looks](../../decisions/suggested-structure.md#comments), which is exact at any length (`TestACommentOfAnyLengthKnowsItsOwnCharacters`). 
Past 32 keys on one character, a comment went by pins and witnesses as before. It now borrows the keys of the comments that are there, and has one of its own only where there is none: its characters are those between its two pins with any of those keys.
That is exact, and adds nothing to a crowded look (`TestAnyNumberOfCommentsOnTheSameWordsKnowTheirOwnCharacters`). Nothing writes witnesses any more.

An older comment that lacks a witness for each character still goes by a search for its words, which can err either way: someone may have inserted one of the same words, or left only a few letters amid their own. `TestBugAVeryLongCommentTakesAnothersWordForItsOwn` shows the first.
A conversion gives one key to all that then lies in such comments, so nothing that is typed later can keep one alive. Plain text has no conversion.

- A pin for each character of any range was tried on 3 million characters. One comment then weighed 49 MB, and took 0.4 s to merge and 0.16 s to list.
  A few requests of 100 bytes, which any credential that may comment can send, would fill the contract's memory for good, since no comment is ever removed.
- On paper: the authors of what is left would tell most of it, but not what the first author has typed there since. The history could tell all, but it expires, and is 503 after a refill, so converged sites would not give the same places.
- For a comment of format 8 no fix is possible in the text, which has already forgotten which characters were there: one author's "days" reads the same whether it was commented on or typed later.
