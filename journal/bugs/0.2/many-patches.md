# many-patches: an attack was eased from 300,000 patches to 200,000

Found by an independent check of f9f5be0.

## How it showed
At 512 MB an edit of 300,000 patches got 413, so the attack was made smaller.

## Cause
Parsed patches could have only half of the memory for bodies, though any other single piece may have three quarters.
Merging them was also slow in a leaf that had an anchor. Each patch counted all the segments before it, so the time grew with the square of one leaf's patches.
A leaf holds 16 KB, so that came to 12 µs a patch in place of 3.5, both for 75,000 patches and for 300,000.

## Fix
They may have three quarters. A patch counts the segments after it, which the edit has not added to.

## Tests
The attack is back at 300,000, and now fails unless such an edit is accepted. `TestAnAnchorInALeafSlowsItsManyPatchesLittle` took twelve times as long with the anchor.

## Cost
None known. Each patch still moves its leaf's claims, and that time is charged to its author.
