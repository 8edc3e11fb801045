# narrow-return-2: at 2 MB/s a wiped site is still sent many copies

Found by the author of the fix of [narrow-return-1](narrow-return-1.md), who ran its steps again on narrower links, over real TCP. No wrong text was read.

## How it showed

| link | fault | whole after | MB into the wiped site, for 12 | the other two |
| --- | --- | --- | --- | --- |
| 3 MB/s | wipe | 13 s | 39 | no refusal |
| 3 MB/s | wipe and resets | 30 s | 84 | no refusal |
| 2 MB/s | wipe | 50 s; 19 s | 100; 37 | no refusal |
| 2 MB/s | wipe and resets | not at 60 s | 115 | 5 refusals, and a gap of 7.8 s |

A compiler and the simulator shared the cores during the runs of 50 and 60 s. Lifting the limit ended the last in 4 s.

## Cause
Only the run of 19 s was traced. Each of the two donors sent all 12 MB, and they recalled 7 MB, nearly all while their links did not count as full.
A link uses 32 connections however narrow it is. At 2 MB/s each gets about 30 KB a second, so a chunk takes as long as the link's patience, and few seem to be moving.

## Fix
[Copies are paced](../../decisions/paced-copies.md), so only about a round trip's bytes are in flight, and a fetch stays with a donor that is still sending. Chunks and frames are smaller, so a slow connection still shows progress.
On the lab's links at 2 MB/s the site is whole in under 8 s, with 13 MB. With three resets it takes 9 to 11 s, and 14 MB. The whole return was not run again over real TCP.

## Tests
`TestAWipedSiteOnAVeryNarrowLineIsSentOneCopy` has the whole return, and `TestChunksThatAreStillArrivingOnAVeryNarrowLinkAreNotRecalled` the recall.
