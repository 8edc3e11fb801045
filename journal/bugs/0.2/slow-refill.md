# slow-refill: a damaged shard waited up to 8 s longer than it had to, and held up every site's start

## How it showed
Found by a tester of the core, with `verify --seed 730002` on crowded cores. Large values had rotted at two sites, and then all three nodes were killed. They were ready after 10.4 s by their logs, and after 16 by the checker, which was itself stalled for seconds.

## Cause
One site's replica found the damage as it opened. It may be erased only once the other sites are seen to hold the shard, and those were still reading their disks, for about 5 s.
So it was opened again, and failed again, after 0.5, 1 and 2 s. The question whether to erase it was asked only when a pause ended, and the next was 4 s.
The other two had restarted, and could not vouch for their disks without it.

## Fix
The question is asked all the time, from half a second after the failure. That half second stays: in it, sites that met the same bad record hear of each other's failure.
Only refills that end in damage again make the pause before a refill longer.

## Test
`TestADamagedShardIsRefilledAsSoonAsTheOthersHoldIt`.

The seed, run again on less crowded cores, met the same damage. All three were ready after 2.1 s, and every promise held.

## Cost
None known.
