# lines-4: part of a crowd of handshakes is closed with no answer

**Open.** Found by a tester of [K28](K28.md)'s fix, which made it much worse.

## How it shows
8,000 clients with no credential dial a node of one core within 2 s. 14 to 23% are closed with no answer. Release 0.3 loses up to 2%, but keeps a typist and other addresses waiting for longer.

## Cause
No loan of memory was overdue in such a run. By reading, it is the strangers' slots, of which that node had 5,000. Handshakes now yield, so the whole crowd is accepted early, and fills those.
Each stranger's request then takes one more, and closes the oldest connection whatever its grace. That is one which still waits for its handshake.

## What we tried that failed
Serving hellos in turn for the whole grace of 2 s, and not for 1 s: 9 to 25% were still closed.

Letting a stranger's first request share its connection's slot: the marked test passed, but a real node closed 2,825 of 8,000, against 2,731 without it (one run each, on three busy cores). So it was dropped, and that test shows only part of the cause.
By reading, the rest is that the grace runs while a hello waits for the node, so a new connection closes one that has waited for 2 s.

The next thing to try is to close first the connections that have been answered and are idle. K28's fix stays, since without it a crowd could let nobody in.

## Test
`TestBugAStrangersRequestClosesAConnectionThatStillHasItsGrace` is marked as expected to fail.
