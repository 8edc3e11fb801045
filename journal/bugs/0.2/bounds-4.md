# bounds-4: walls, and copies of a request to end a share, were kept for ever without a bound

## How it showed
An independent check raised walls of 1,000 names as fast as they were taken. The sites stopped hearing each other, a bystander's edits were refused, and the run was given up after 100 s.
An editor that sent 600 copies of each request to end a share left megabytes of records for 37 shares, and may make 2,000.

## Cause
Walls had no bound. Copies of a request each made a record with its own time, if they began before the first was in the list.

## Fix
One name's walls may weigh 32 MB, with those that were lifted or are only proposed, and 2 MB of them may be under way at a node. There is no bound in all, so that no administrator can stop another.
At each node, a name's copies of a request to end a rule take turns.

## Tests
The attack `walls`. `TestOneAdministratorsWallsAreBounded` and `TestCopiesOfARequestToEndAShareLeaveOneRecord`.
On eight cores the attack then peaked at 141 MB, with a gap of 228 ms. On three cores the gap was 2.6 s.

## Cost
After about 20,000 small walls, or 200 of 1,000 names, an administrator gets 403, and must use another name.
At a node that is cut off, a credential's copies are [one proposal](security-new-4.md).
