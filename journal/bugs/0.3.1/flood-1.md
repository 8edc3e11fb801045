# flood-1: a flood is slowed too soon

**Open.** See [its first entry](../0.2/flood-1.md).

We printed the test's document second by second. An edit adds about 110 bytes, but `allowedRate` has two errors of its own.
It leaves out the window's allowance, and it counts the text's first 183 KB as the edits' weight. Without those, the least rate would be about 74 a second by arithmetic, where it is 36 and the test wants 75.

Neither was built. They would let a flood take more memory on the least budget, which [a node already passes](stalls-6.md).

`TestBugAFloodNeedsMoreMemory` is marked as expected to fail.
