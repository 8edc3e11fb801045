# history-new-4: a revert put back words that were back already

## How it showed
Found by a tester of the core. An agent deleted " not", and an editor restored the earlier version, or typed the word again. A revert of the agent's work then made "shall not not pay".

## Cause
[documents-14a](documents-14a.md) noticed only one insert of exactly those words at exactly that offset. A restore inserts "not " after the space, and typing comes in pieces.

## Fix
Before it proposes some words, a revert looks whether they stand at that place in the present text. If so, the history of that range says whether somebody else has written there since the author did, or whether the words were always there twice.

## Tests
`TestUndoingPutsBackOnlyWordsThatAreNotBackAlready`.

## Cost
A read of the text beside each deletion, and a search of the history for each one whose words are found there.

## A bug in the first fix
A tester of the fix found that it left out " not" if somebody had written "notify" beside it, or had deleted there and inserted elsewhere in one edit.
Letters that are only part of a longer word no longer count, and the other edit must have inserted some of those very characters. `TestUndoingPutsBackWordsThatOnlyLookAsIfTheyWereBack`.

## A second one
A tester found that " not" was still left out beside a new "not-yet-", and so were words in a script without spaces, beside a new word that begins with them.
A sign between letters or digits now joins them into one word. And words that are part of a longer one count only if the character beside them is older than the deletion, or was written again with them. The same two tests have these cases.
That costs up to two more searches of the history for such a deletion. Where the revert is wrong now, it proposes words that are back already, which its reviewer can see.

## A third
A tester of that fix found that a revert now doubled " non" in "non-binding" if it had been typed back key by key, and "1." in "1.1" after a restore.
Words were passed over for being part of a longer one before the history was asked, and the character beside them was not really compared with the deletion in time. Now the history alone decides, for each place where they stand.
