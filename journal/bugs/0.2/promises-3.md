# promises-3: an edit was dated by another site's wrong clock

Found by an independent check of f9f5be0.

## How it showed

With one site down and another five hours slow, the third dated its edits five hours ago. A revert of the last hour proposed nothing.

## Cause

An edit had the time by which holds expire, which is the earlier of two clocks.

## Fix

An edit has its own node's time, unless both other sites agree on another.

## Tests

`TestOneWrongClockDatesNoEditOfAnotherSite`, and on real processes `TestAnEditIsNotStampedWithAnotherSitesWrongClock`.

## Cost

While one site is away, a site with a fast clock dates its own edits by that.
