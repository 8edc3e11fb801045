# renamed-1: someone whose real name had changed counted as another author (open in part)

## How it showed
Found by a tester of the core. With a new credential for "Ann Berg" in place of "Ann Lee", the retry of an applied edit, suggestion or comment got 409.
She could not withdraw her own suggestion with `--suggest-only`, and her two edits on one base were a conflict.

## Cause
The whole signature was compared, and not the login in it.

## Fix
Before an edit with a real name is refused for its ID, the node looks for that ID among the document's recent edits. If one has the same login under another name, the request is compared under that name.
A suggestion is one's own if it has one's login.
A tester of the fix found that it had missed `POST .../structure`, which now goes the way of other edits.

## What is left, and what was considered
- The conflict. The merge knows authors by their signatures, also in the images on disk. Another rule needs a mark on each edit, as format 8's did, or sites would list different conflicts. That was not tried.
- A retry with no real name, or of an edit that is no longer recent, still gets 409. To look for those would make every agent's 409 read the history.
- Leaving the real name out of an edit's key would cure all retries. But two sites could then apply copies with different names, and differ for ever on who wrote the words.

## Tests
`TestARetryIsRecognisedAfterItsAuthorsRealNameHasChanged`. `TestBugSomeoneWhoseRealNameHasChangedIsInConflictWithThemselves` is expected to fail.

## Cost
A 409 for someone with a real name first reads the document's recent edits, and is a 503 if those cannot be read in time.
