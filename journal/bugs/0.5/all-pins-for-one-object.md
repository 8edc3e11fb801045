# A rewrite beside a note read all the document's pins

**Found by** a profile of Peak on [the real contract](../../decisions/real-contract-load.md). `Sheet.readAllPins` took 9% of a node.

**Cause.** A sheet that was asked for an object whose pin it had not read went through all the pins. Every plan that moved a note asked that, in order to count what it had listed. So did every read of a range where concurrent edits had given an object two places.

**Fix.** The sheet first reads the pins within 8,192 characters of where it last read or added one. The answers are the same. That function then took under 2% of a node, at 1,200 edits/s, and the counted mix allocates 15% fewer bytes.

**Cost.** An object that is far away, or whose pin has gone, still needs all the pins, after one short search more.

**Test.** `TestFindingAnObjectThatAPlanHasPlacedReadsOnlyThePinsNearIt` read 2,000 of 2,000 pins without the fix.
