# An independent check of old versions on the disk

It tried [shelved versions](../decisions/shelved-versions.md) on four crowded cores, so its times are rough.

## Found

- **A text used chunks that were not yet on the disk.** An image told its text of the new chunks when it had written the cold history, and committed them only at its end.
  An old read in between failed, and an old base had the text dropped and fetched from another site. The simulator cannot see this, since its jobs take no time. The text is now told after the commit.
- **Old bases in many documents at once stopped a node for good.** 150 documents took 1,500 edits/s at `--memory 256MiB`, with 44 of the texts' 55 MB in use. Each then got one edit on a base two minutes old.
  Those took up to 71 s, and all were merged. But the rate fell to between 80 and 200 edits/s, and was there seven minutes later. The texts stayed heavy and pushed each other out, and each load decoded the old versions again to replay that one edit.
  With memory full, such a text now gets an image at once, and its old versions go at once.
- **A text came back heavier than it left,** since its image was older than its last sweep. The lightest leave first, so that undid each sweep. A load now lets go of what the text had.

**The last two fixes did not revive the stopped nodes.** Decoding left their profile, and the rate was 170 to 290 edits/s. By then late answers had made so many conflicts that the texts did not fit at all: [`taking-turns`](../decisions/stopovers.md).
**Nor has a run shown that they prevent the stop.** On a fresh cluster with 34 MB in use, both builds came through such a crowd, once each, and had their whole rate in the next round.
The fixed build took 8.8 s, with 772 edits/s in that round, and the earlier one 4.3 s, with 1,422: dropping at once costs an image, and often a second decoding. The first run, with 44 MB in use, has yet to be repeated.
So those two changes were taken out again, and are [a patch](check-of-shelved-versions.patch). Repeat the first run with and without it.

## What grows under steady work

The same load, with 30 new writers every 15 s. These are MB of one node's sampled heap, with some garbage.

| after, minutes | 2 | 4 | 6 | 8 | 10 |
| --- | --- | --- | --- | --- | --- |
| all | 100 | 109 | 107 | 124 | 116 |
| texts, by their own count | 33 | 34 | 37 | 41 | 43 |
| the pool | 8 | 15 | 19 | 24 | 26 |

- **The pool's draws have a bound,** so 230 MB in half an hour was a wrong guess. A shard tells 4,096 spenders apart in a day. Filled directly, 64 shards took 16.0 MB a day, and 129 MB from the eighth day on.
  The table's row also has the copies that checkpoints and the logged book make. None of it is in a share: [`draws-in-memory`](../decisions/closed-days-on-disk.md).
- **The texts do not level off,** since this load's conflicts are never settled. They gained over 1 MB a minute. So memory is flat only for work whose conflicts are settled, or rare.
- At 256 MiB the collector's limit is 185 MB. The logs, links and IDs have 30 MB of it whatever the load, so a full share of texts leaves little room for garbage.

## Found sound

A build that shelves every version at once ran `check/blackbox`, with all its loads: formatting, comments, suggestions, conflicts, erasure and Word files. It had 19 faults, with a full backup under load and its restore.
Every promise held, over 8,000 decodings, and none of those ran on the loop.
With one node of 0.3.1, and ten faults that included damage and empty disks, the only difference was the new fields of the spend's rows.

The busy cluster above was saved under load, killed and restored. All 450 old reads were as they had been, and the sites agreed on 50 documents' texts, conflicts, authors and histories. So did a site that was then wiped and refilled.

## The changed tests

- `TestAWrongColdHistoryIsMadeAgain` needs more edits to reach a snapshot, and now also reads the first version. It is as strict.
- `TestManyAuthorsSurviveEncoding` lost a bound on two maps that are gone, and keeps the count of names. It is as strict.
- The simulator's old seeds are unchanged, and `TestSeeds` reaches every count in its 400.
