# A failed save of the table was not tried again

Status: fixed. Found by an independent check.

**How it showed.** By reading. Claims are neither shown nor attested until they are saved, so their shards could wait for good.

**Cause.** Only a full disk led to another try.

**Fix.** Any failure does, after a second.

**Test.** `TestATableThatWasNotSavedIsTriedAgain`. It checks the retry alone: no test makes that one write fail on a node.

**Cost.** None.
