# known-40: a store that was set aside, or a moved shard's old copy, kept erased text for over five minutes (partly open)

The third case, a slow backup, is [security-16](security-16.md).

## How it showed
By reading. Both were kept until their site had a full copy again, however long that took.

## Cause
Either may be the last copy of something, and only the site's own refill was taken as proof that it was not.

## Fix
It is proof too that both other sites run a full copy. A store that was set aside is then emptied at once, if anything has been erased. An old copy hears of no erasures, so it is then deleted once it has been unused for three minutes.

## Tests
`TestAnOldCopyGoesInTimeUnlessItMayBeTheLast`, `TestAStoreThatWasSetAsideGoesOnceItCannotBeTheLastCopy`.

## Cost
If a second site is lost after that, and before the refill ends, there is one copy fewer to fall back on.

## Still open
While the refill is unfinished and another site is away or refilling too, the copy stays, with any erased text in it. `TestBugStoreThatWasSetAsideKeepsErasedText` has both other sites down, and still fails.
To delete it then could lose an acknowledged edit. Nor can the erased text alone be taken out of a store that cannot be read, and in that test nothing that runs knows what was erased.
