# Making `make mutants` cheap enough to run

**Problem.** It had not been run whole in this release or the last. Each mutant was built alone (about 48 s of CPU for one in `core/shardlog`, since all that depends on it is compiled again),
told every scenario (17 s), and then given seeds even if it was dead. One that no scenario broke was given 2,000 seeds of 46 tests, over an hour, before its own package's tests were asked.
Meanwhile rules lost their tests unnoticed, and one mutant did not even compile.

**The rule has not changed.** A mutant is caught if a scenario breaks or comes out differently, the oracle fails a seed, or a test of its package fails.
One that is called redundant must break nothing in all the scenarios and all the seeds. Only the order of the search and the builds are new.

All times are CPU on a busy machine, taken once.

| change | what it gains by itself |
| --- | --- |
| Stop at the first catch, and ask the package's own tests after one seed of each kind | a hundred mutants are caught by those tests first. Any that no seed catches had cost over an hour |
| Weave the mutants into one program (`internal/check/mutation`): each changed function gets a twin, which an environment variable chooses | one build in place of about 350. Three that change more than bodies are still built alone |
| Try the last catcher first (`testdata/catchers.txt`, written by `make mutants RECORD=1`) | 20 minutes for all that are caught. Gathering them took about four hours |
| Then what caught its neighbours, or is named like it; node groups late, except for a mutant in `node` | not measured alone |
| Give a sheet's mutant 40 of its 600 histories at a time | 28 minutes become under 2 |

The two redundant mutants are now most of the cost, since they must go through everything. Their seeds are spread over all cores.

**It is stricter in two ways.** A catch counts only if the same trial passes without the mutant. That at once found three catches by a test which panicked anyway.
And a redundant mutant fails if a trial crashes or hangs, which used to count as a pass.

**It says less in one.** It prints the first catcher, and not all. About 35 mutants only make a scenario come out differently, and no seed is then sought that breaks a promise.

**Tried, and not kept.** Building without inlining and debugging tables still took 24 s for each mutant. Running both redundant mutants in one process would halve their cost, but one could hide the other.

## What the first whole run found

None of these showed a bug in the product. The first five had passed every scenario, their own packages' tests and the first seeds. We wrote their tests without waiting for all 2,000.

| mutant | why nothing noticed | what catches it |
| --- | --- | --- |
| `registration-forgets-the-move`, `older-registration-names-the-disk` | In `donors-disk-is-lost`, the running third site now sees by itself that the disk went back. | `donors-disk-beside-a-restart`, in which it has restarted too |
| `successor-forgets-commits` | In its scenario, B was never asked to be fresh, and so claimed nothing. | `successor-knows-what-was-committed`, whose first read is now a fresh one |
| `half-alive-stays-a-member` | Every test had a request waiting, for which another rule drops the site. | `TestHalfAliveSiteIsDroppedThoughNoRequestWaitsForIt`: it fails 89 of 200 seeds, and the real code none |
| `copy-is-erased-on-health` | Its test was not among those that mutants are given. | `TestNodeGroupsOnNarrowLinesEraseNoCopyThatIsNeeded`, which now is |
| `erasure-has-no-position` | It had survived 100 seeds: an erasure seldom reaches a follower's site in a snapshot. | `erasure-comes-in-a-snapshot` |
| `review-any-site-decides` | It left a variable unused, and did not compile. | mended; a scenario comes out differently |

`skip-missing-payload` makes the scenario `large-edit` run for minutes and take gigabytes, so it has a small scenario of its own. That and a test for `no-op-forgives-its-debt` replace seeds that kept moving.

**The search for the redundant mutants found two failures with no mutant,** in 5579637ab too: `TestSettingsKeepTheirOrder` 126 and `TestSeeds` 125000000159. In both, a disk stopped as if edits had been given up.
The first was a fault of the product, and the second of the oracle: see [part 4 of given-up disks](../bugs/0.4/given-up-disks.md#4-abandoned-with-no-override). No seed was changed or left out.

## An independent check of the search

It read the old and the new side by side. The same things count as a catch, a survivor has been through the same scenarios, seeds and tests, and no mutant has been dropped or newly called redundant.
The changed first read of `successor-knows-what-was-committed` gives the same answers, and its mutant breaks a promise there. `given-up-disk-pairs` had lost its catcher to a later rule, and has a new one.
Once caps went on beside a shard that waits, no walk of their model caught `cap-takes-any-round`, and no test `cap-carried-before-commit`. Each now has a chosen order of events, in which it passes a cap.

A false catch is still possible in two ways, as it was before. A test of a package may fail by chance with the mutant, and pass without. And a mutant shifts a seed's draws, so that run may meet a rare fault of the real code.
Neither seems to have happened: the 68 catches by seeds all came within the first 20 of their kind, where such faults come once in hundreds, and the package tests' catches came again in later runs.
