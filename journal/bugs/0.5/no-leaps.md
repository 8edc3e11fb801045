# A machine that an earlier build left could enter a history that had forgotten it

Status: fixed for release 0.3, where clocks were true. Found by an independent check, by reading.

**How it showed.** Two bad disks beside a retired site can make a history forget a view. Leaps keep that view's disk out, but views of release 0.3 have none, and a view keeps only 256. The disk could then enter a later view, with its own edits in the places of others.

**Cause.** Both histories were on one timeline, so only leaps told them apart.

**Fix.** Such views now begin [branches](../../decisions/forks.md), which do not depend on leaps. A voter's disk whose view 0.3 made enters no later view that knows its site by another disk, unless that view follows its own at once. It is set aside and refilled.

**Test.** `TestAVotersDiskFromBeforeLeapsEntersNoViewThatKnowsAnotherDisk`. It was not tried on real processes of 0.3.

**Cost.** Such a disk keeps a `given-up-*` folder even if nothing was forgotten.

**Left.** If that machine's clock was so fast that its ballot is still the highest, the others can enter its view. Views of the first build of 0.4, which had no leaps, may not be recognised either.
