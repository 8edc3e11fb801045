# drill-1: a fix of halves-2 opened a cluster with a wall down

**That fix was left out**, so halves-1, -2 and -4 stay open. Found by its independent tester.

The fix had a serving cluster give up, and confirm, any restore that it first heard of. Records of 0.3 name no restore, so a drill's share and lifted wall came into force with no `reopen`.
Without the fix they come into force after `reopen`, or at once if the drill was confirmed. So halves-2 can also let somebody in.
