# An override that was called free lost edits

Status: fixed. Found by an independent check.

**How it showed.** A site that an earlier override had left out stood beside an empty disk. `status` said `none`, and the override lost 64 edits of 128.

**Cause.** One of two voters was taken to have everything for as long as it had promised nothing. An override needs no promise of the site that it leaves out.

**Fix.** One voter's word gives `none` only beside a second site that has kept running, and so would know of an earlier override. Our first form took any whole disk, and an independent check then lost the same edits with an old copy. Otherwise the risk is `conditional`, which names that condition, or `loss` if the table shows a later timeline.

**Test.** `TestAnOverrideIsNotCalledFreeOnTheWordOfASiteThatAnEarlierOneLeftOut`.

**Cost.** Some overrides that lose nothing are now called `conditional`.
