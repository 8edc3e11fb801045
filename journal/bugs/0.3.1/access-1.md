# access-1: a turn could be recorded under a colleague's ID

## How it showed
Found by a tester of access. Bob sent a turn as `alice:7`. Alice's own turn under that ID was then taken for a retry, and sent his older text.

## Cause
Each handler checked the ID's owner by itself, and those of turns and replies did not.

## Fix
`caller.writer` checks an ID's form and owner, and gives the author. Edits, comments, reverts, turns and replies all get their author from it.

## Cost
With security on, a turn or a reply whose ID does not begin with the credential's name gets 403, as the documents always said.

## Tests
`TestEveryWriteKeepsItsIDFromColleaguesAndKnowsItsRetry`, which takes its cases from the table of routes.
