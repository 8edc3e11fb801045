# renamed-1: someone whose real name had changed counted as another author

## How it showed
Found by a tester of the core. With a new credential for "Ann Berg" in place of "Ann Lee", the retry of an applied edit, suggestion or comment got 409.
She could not withdraw her own suggestion with `--suggest-only`, and her two edits on one base were a conflict.

## Cause
The whole signature was compared, and not the login in it.

## Fix
Before an edit with a real name is refused for its ID, the node looks for that ID among the document's recent edits. If one has the same login under another name, the request is compared under that name.
A suggestion is one's own if it has one's login.
A tester of the fix found that it had missed `POST .../structure`, which now goes the way of other edits.
A later fix also looks for a person whose credential has no real name, and, if no recent edit has the ID, among all the edits since the request's base.

The conflict was fixed in format 12. A site with security on logs a person's edit as *signed*, and the merge then knows its author by the login.
Any other name that has a signature's form keeps two hashes, of its login and of the whole. It is the same author as a signed one with that login, so an upgrade makes no conflict, and the order of arrival cannot matter.
Two unsigned names must be equal: without security, "Ann (Legal)" and "Bob (Legal)" are two people.

## What is left, and what was considered
- The conflict, before that. The merge knew authors by a hash of their signatures, also in the images on disk. Another rule needs a mark on each edit, and so a new format, or sites would list different conflicts.
  Two forms of that were built in the merge, and given pairs of rival edits in both orders:
  - A marked edit is known by its login. That cures two marked edits. But anybody with a real name, even one that never changed, is then in conflict with their own edit from before the upgrade, and a retry across it with its own first copy.
  - A patch also passes over any that has its signature's hash or its login's. That cures those too. But if the name changed across the upgrade, one order of the two edits lists a conflict and the other does not, so sites would differ.

  Neither was kept: the bug only asks a person to look at one place. A full cure needs both hashes in each patch's record.
- A retry gets 409 once the history that held the edit has expired, since the former name has gone with it.
- Leaving the real name out of an edit's key would cure all retries. But two sites could then apply copies with different names, and differ for ever on who wrote the words.

## Tests
`TestARetryIsRecognisedAfterItsAuthorsRealNameHasChanged`, and in `conformance` `TestARetryUnderAnotherRealNameIsRecognisedThoughItsBaseIsTooOld`. `TestAnAuthorIsKnownByTheirLoginInConflicts` and `TestOnlyASignedNameIsKnownByItsLogin`.

## Cost
A person's 409 first reads the document's recent edits, or all since its base, and is a 503 if those cannot be read in time. An agent's does not.

## A further cost
A tester of the fix sent a person's batch of 50 reused IDs, 200,000 edits after their base. Up to 44 got 503 where all had got 409, since the history is read for each within one second. Sent alone, each got its 409.
