# K26: a site that only limps is retired, so the loss of another stops writes

Open. Our own check of the seal recorded it.

## Cause
A site is retired once it has lost 15 s more than it has worked. The other two then pledge never to pair with it, so that either may reboot without it. If one of them is lost before the limper has rejoined, the other must keep that pledge: it cannot tell a lost partner from one that is cut off.

## Why it was left
Not to retire it would move the wait: a survivor that reboots would then need the limper. `TestHalfAliveSiteIsNoWorseThanDead` demands that it does not. No change was tried, nor for the clock that refuses a seal.

No design has both. Let A be cut off, while B and the limper C commit an edit. B then reboots on an old disk, and meets A alone. To both, that is the same as a plain reboot of B. So either B and C may not go on without A, or A and B may not go on without C. Retiring chooses between them.

## Test
`TestBugASiteThatHasOnlyLimpedCannotStandInForALostOne`, in the simulator. It was not shown on real processes.
