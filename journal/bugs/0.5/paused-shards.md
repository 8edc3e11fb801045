# A shard unloaded other shards' texts in the middle of their steps

Status: replaced. Found by an independent check.

**How it showed.** By reading. No failure is known. When memory was short, a shard gave up the cycles' lock in the middle of its step and took it again alone, so another could unload its texts meanwhile.
Each caller had to allow for that, and the simulator, which takes a step at one instant, could not see it. Every other shard also stood still for the rest of that cycle.

**Cause.** The shard that needed room read and changed the others' documents.

**Fix.** Only a shard touches its documents (`core/document/eviction.go`). Each shows when a text was last used and whether it may leave. The shard that needs room chooses as before, takes the text out of the count and wakes its shard, which drops it.
A text whose work has begun meanwhile stays, and counts again. The crew's lock and `PauseOthers` are gone.

We did not make the asker wait for the answer. That would add a step of each shard to every load, and a large merge has no way to wait.

**Tests.** `TestOnlyItsOwnSetDropsAnEvictedText` and `TestAnEvictedTextThatHasWorkStaysAndCountsAgain`. `TestSetsOnSeveralGoroutinesTakeTurnsInOneMemory` now runs under the race detector with no lock of its own.
The simulator's nodes have ample memory, so its seeds still evict nothing.

**Cost.** Texts may be over their share until the evicted one's shard takes its next step. Three nodes of 256 MB took turns with 96 texts of 1.4 MB, for 20 s, one run each: 1,518 edits before and 1,575 after, with a p99 of 566 and 582 ms. Every read was right.
