# team-in-two-spellings: a stored team could not be changed

Status: fixed. Found by an independent check, in the fix of [FIRM-2](FIRM-2.md).

**How it showed.** Release 0.4 had stored `ann` as an editor and `Ann` as a reader. After the upgrade she could not edit, and removing anybody else failed with "on the team twice".

**Cause.** The two are now one person, and nothing joined their entries.

**Fix.** Such a login has the higher role, as with two shares, and a read lists it once.

**Test.** `TestAStoredTeamHasALoginOnceWithItsHigherRole`.

**Cost.** None.
