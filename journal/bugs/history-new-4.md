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
