# L10: 410s after a return from 3,600,000 edits

**The load's fault, and mended.** [An earlier run](../../decisions/held-back.md) had guessed so. It showed again: 11,084 edits got 410 on a base that the load took for 137 ms old.

A watch that we resumed at the returning site first said, rightly, that its old version was stale, and 40 ms later sent a reset. The load dated a base from the event that published it, and a change within 5 ms of the one before was published only by the next event: here, that status.
It now dates a base from when its version first came. The long run was not repeated after that.

L11's three leads were not traced. Its fetch that a donor ignored may be of a piece with [what was sent again](sent-again.md).
