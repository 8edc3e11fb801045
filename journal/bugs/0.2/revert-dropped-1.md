# revert-dropped-1: a revert silently left out words that the author had deleted

Found by a tester of the core, in 651c9bda. It needed no fault.

## How it showed
An agent rewrote clause 1, and deleted clause 2 by another edit. A person rewrote clause 1. A revert of the agent's work then proposed nothing.

An agent replaced a sentence. A person changed a word in the middle of the new one, and then all before that word. The revert took out the rest, and did not put back the old sentence.

## Cause
A revert follows the author's text as pieces, each with the words that it replaced, and forgot those words when somebody else deleted that one piece.
But a piece was not a replacement. Neighbouring edits were joined into one piece, and a replacement that another's edit cut in two became two, of which the first had all the old words.
The joining also did the opposite: of two replacements side by side, one that a person had deleted whole was put back with the other.

## Fix
Each piece says which replacement it is part of, and the old words are forgotten only when somebody else deletes the last of that. Pieces are joined only if they are parts of one replacement, or both plain deletions.
What the author later writes over a replacement, or only inserts at its edge or at the place of a deletion, is part of it, so one that was typed key by key is still one.
An accepted revert is recognised though its words came from several pieces.

## Tests
`TestUndoingPutsBackWordsUnlessOthersDeletedAllThatTookTheirPlace` and `TestUndoingAgreesWithAModel`. Without the fix, 21 of the latter's 1,000 histories lose words. With it, 40,000 pass.
The tester's script, on three processes, now gets the words back in all its cases.

## Cost
Nothing that is stored changes. A revert must follow more pieces to have room for 20,000 places, which `TestUndoingIsLimitedByPlacesHoweverTheyWereMade` shows. [Places of many replacements](revert-pieces-1.md) can still be too much.

If an author deletes part of a word by one edit and replaces the rest by another, and somebody deletes that replacement, the first part is now proposed alone. Its reviewer can see that.
An earlier insert beside a replacement no longer keeps the old words when somebody deletes all of the replacement.
Old words are proposed where the replacement began. If others have written there, that can be a suggestion of its own, apart from the one that takes out the rest.

A tester found two more:
- After a restore, a revert that was harmless can now [propose to delete a space or a line's end](revert-restored-1.md#still-open), which can join two cells. Of 610 histories of Word files with a restore, 2 got worse and 214 better.
- An author appends new words to a clause and then deletes the old ones, and somebody types at the start of the new ones. After a revert, what they typed stands between the old words and their footnote, where it stood before both.
