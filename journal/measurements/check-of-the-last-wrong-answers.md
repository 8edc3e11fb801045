# An independent check of the last wrong answers

Four groups of fixes after 5579637a were read and tried by someone who had written none. Each group had faults of its own, and two of those stopped a shard for good.

## Found

Each mend has a test that fails without it.

| group | fault | mend |
| --- | --- | --- |
| [leaps](../bugs/0.4/given-up-disks.md) | When a voter that an override had left out came back, all three sites waited for ever: 120 of 180 stagings, and none without leaps. | A leap ends with its era. |
| | The same if only one site had installed the override: 1 of 500 drawn runs. | After an override, only an open view is leapt from. |
| [caps](../decisions/caps.md) | After a restart of all sites and a day that went back, a debt was never paid, and the granter recounted five times a second (seed 880000014). | It is judged on its date, under today's rewinds. |
| | On the day of a restore, a hold that was granted after it could get 429 once its cap had been raised and paused. | A hold notes its timeline. |
| [backups](../decisions/continuous-backups.md) | One site that limped on alone made every restore and `verify` ask for `--lineage`. | A run says when it last heard another site. |
| | The changed test had gained a segment, and so lost the case in which the original is taken unasked. | It has both cases. |
| [API](../bugs/0.4/silent-answers.md) | `{"limit": 9, "note": "x"}` got 400, though unknown fields are to be ignored. | Only a near miss of the field that is left out does. |
| | With security and no proxy, `bot/https://x/1` was listed to others with a DEL in it. | Aliases are given only behind a proxy. |

The last two cost something. `{"private": true}` lifts a restriction again, and a proxy that leaves no trace is part of `proxy-dots-2` with security too.

## Held

- **Upgrades under paid load, on real processes,** from 624dc21e and from 5579637a. Pairs of mixed builds retired the third site, and one of each pair was killed. No acknowledged edit was lost. A cap that was set afterwards was spent to the token, beside a killed granter. The backups of both builds then restored every edit, with no flag.
- An override under load, and the return of the site that it left out, on real processes.
- A restore of node groups from different moments refused the hold that it had brought back, and kept a sound one under a pause.
- Restores from SeaweedFS, twice in a row, to an earlier time, and after a refill needed no flag. The last 1.3 s were missing. The tests of `cmd/quillmesh` passed.
- In the simulator, 300 drawn retirements came out just as without leaps. After both mends 600 fresh drawn overrides passed, as did some 500 fresh seeds with seals, old disks, overrides and node groups.
- The three scenarios `forgotten-view-*` fail without leaps.

## Left

- `backup-twin-1` could be known, and [has since been closed](check-of-the-carry.md#backups). What cannot is in [the limits](../../docs/limits.md#what-no-build-can-fix).
- By reading: if a lost node's clock was ahead by more than the time that its restore took, later restores ask for `--lineage`.
- By reading: a hold that lives through a restart of all sites can still get 429, if its cap was raised, spent and lowered meanwhile.
- Today's clients take a node of 5579637a for one of 0.3, and give `format_off` for the new filters.
- Not tried: wrong clocks on real processes that ship, the page, and the mutants. The other tests of backups, caps and the API were not run without their fixes.
