# endless-replay: one read of history held up to 190 MB for a quarter of an hour

Status: fixed. An independent check of 51d006aa found it in heap profiles.

**How it showed.** A site whose index a flood had outrun was asked for one entry. It then replayed the whole history into a second text, beside Peak, and had not ended 20 minutes later.

**The cause.** A long replay waits for a quiet node unless somebody has asked. The Keeper remembered for ever that somebody had.

**The fix.** A query now counts for a minute (`IdleAfter`). The replay then stops, and its text leaves memory a minute later. A later query, or a quiet node, goes on from the replay's last image.

**The test** is `TestALongReplayEndsSoonAfterItsLastQuery`.

**The cost.** On a working node, somebody who asks once and comes back after ten minutes finds only a minute's progress. Another site answers meanwhile, if it has the index.
