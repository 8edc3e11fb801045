# Measurements and checks

Each is a record of one build. The fixes that it led to stand, but its figures are that build's alone. Today's figures are in [performance](../../docs/performance.md).

## The text

- [Starts at any age, and refills](starts-and-refills.md): the new engine measured after 3,600,000 and 36,000,000 edits and with a 5 GB shard, six causes of wasted memory, and the targets that are still missed.

## Disks, links and nodes

- [The tail on separate machines, and Firm](tail-and-firm.md): Peak against a bare relay, Firm after the rebuild, what limits one document, and what would break first at 100 and 1,000 nodes.
- [Firm's tail on one machine, and Day](firms-tail-on-one-machine.md): 25,000 edits/s with several workers, five settings that did not help, and the time of each of Day's requests.

## Speed

- [The figures of 0.5](figures-of-0.5.md): the real contract, heavy load, overload and returns, with each target as met or missed.
- [After the first speed work of 0.4](after-the-first-speed-work.md): Hot, Firm and Peak beside 0.3.1, in three alternate runs.
- [Has one document's ceiling fallen?](has-hot-got-slower.md): CPU for an edit and for an idle node, before and after the later work of 0.4.
- [Where the time goes](where-the-time-goes.md): Firm at full size on twelve machines, phase by phase, beside the limit.
- [Firm for ten minutes](firm-for-ten-minutes.md): what a long run on twelve machines showed that short ones hid, and what the machines alone cost.
- [The release, under faults](check-of-the-release.md): no wrong answer with caps, matters, events and backups, but capped agents that wait for every shard, and times that were not shown.
- [All the speed work together, under faults](check-of-the-whole.md): a record of clients' requests, with each new path forced and counted.
- [The baseline](baseline.md) and [the scenarios' first runs](bench-first-runs.md): where the figures started.
- [Figures after the path was shortened](figures-after-one-trip.md): Peak, Day, Hot, overload and a return, beside 0.2.
  **Partly replaced:** the gap between pushes, which [the work on Peak](../decisions/speed-peak.md) took out.
- [The figures after the rebuild](figures-after-the-rebuild.md): the first whole run of `make performance`, where each table comes from, and the runs that failed.
- [Which speed-ups still pay](speed-hacks.md): five hand-made parts, each switched off and measured. Only the shared writer for watchers could go.
- [Taking the figures again](figures.md): what neighbours and short windows had hidden, and two collapses at Hot.
- [Hot and overload after the rebuild](hot-and-overload.md): the targets that are missed, what images cost, and a 413 that should have been a 503.

## How we know

- [What the fixes cost](cost-of-the-fixes.md): Peak and a return, before and after.
- [The check of the fixes](check-of-the-fixes.md): every run of an independent check under faults, and what it found.
- [The check of the page](check-of-the-page.md): an independent check of the editor, of changes in notes, and of restores, spend and memory.
- [The check of settings and exports](check-of-settings-and-exports.md): 96 faults, 77,493 requests, and marked words in every export.
- [The rebuild](rebuild.md): sizes before and after, an independent reader, the release's seeds again, and what is still wrong.
- [The simulator before 0.2](simulator-at-0.2.md): every kind of seed on one build, and the five faults that they showed.
- [A model of freshness](fresh-model.md): an independent check of probes, echoes and seconding, and the loss that it found.
- [Separate machines](separate-machines.md): real partitions, power loss and a destroyed site.
- [The check of release 0.1](release-check.md): hours of faults on the final code, with very large edits and drains, and again on separate machines.
- [A site loses power for 30 minutes](long-outage.md): under Day the contract returned in 18.6 s and the p99 did not hold; promise 2 at Peak, and a text that was loaded for ever.
- [Promise 2, timed on the fixed code](timed-returns.md): returns after a wipe, a long absence and a reset; the 3 s are often missed.
- [The review](review.md): the contract sentence by sentence, and attacks on a secure cluster.
- [A new user's trial](new-user-trial.md): the tour and the three guides word for word, and a zip that lost more than it said.
- [Fault tests that changed after 0.1](changed-fault-tests.md): an independent reading of each, the eight that had become weaker, and tokens that an override counted twice.
- [The late answers of the release's seeds, traced](late-answers.md): a busy node that blamed its client, a text loaded after its handoff, and what is only a machine with no idle core.
- [The check of the rebuild](check-of-the-rebuild.md): an independent check on one machine and on several, with restores and idle documents, and the override that never ended.
- [Reviewing under faults](review-check.md): a rewrite that was never decided, a handoff that forgot its decisions, and 400 agents who stopped a cluster.
- [The check of release 0.2](check-of-0.2.md): the contract sentence by sentence, faults on one machine and on several, a stop that hung, and what is still open.
- [The check of the seal](check-of-the-seal.md): old copies, copied seals, restarts and cuts under load, beside the last release, with five fixes.
- [The check of sheets](check-of-sheets.md): upgrades from 0.2, random work under faults, bad slices and the page, with five finds.
- [The check of marks and history](check-of-marks-and-history.md): 14,201 lists of conflicts against an oracle, under faults, purging and upgrades, with six finds.
- [Tests that changed with sheets](changed-tests-of-sheets.md): an independent reading, with two regressions mended and three marked as open.
- [Tests that were eased in 0.3](changed-tests-of-0.3.md): an independent reading, what was put back, and the tests that could skip.
- [The second security review](security-review-2.md): sign-on, the gateway, Word files and reviewing, and requests of a hundred bytes that took gigabytes.

- [The tail, stage by stage](stages-of-the-tail.md): where an edit waits at Peak, on the build of [the work that was held back](../decisions/held-back.md).

## The fixes of 0.4

- [The core and format 13](check-of-record.md): a record under faults, and disks from a forgotten history.
- [Restores and drills](check-of-drills.md): a search over mixes of disks, and a leak that a fix had caused.
- [Copies set aside](check-of-copies-set-aside.md): starved clusters lost none of 31,584 acknowledged edits.
- [Downloads, model calls and rights](check-of-outside.md): cuts behind a proxy, and two undercharges that a fix had caused.
- [Word files](check-of-counsel.md): deals on real files, and accepted notes that went out empty.
- [The page](check-of-the-screens.md): presses, printouts and being shut out.
- [Retyping](check-of-keys.md): real keys in a browser, and the wordings of a partial retype.
- [Raced formatting](check-of-looks.md): checks that collapsed under load, and reverts.
- [Peak after the fixes](peak-after-the-gate.md): real legal prose, every answer checked, and no cost that shows.
- [Input methods and raced cuts](check-of-input-methods.md): composed words that a click lost, and corrections that moved the cursor.
- [One busy document](check-of-one-busy-document.md): a rival that one site missed, an inquiry that outlived its truth, and overload with retries.
- [Events and places](check-of-events.md): ignored filters, a cursor that a full disk destroyed, and streams that starved edits.
- [Silent nodes, slow disks and overrides](check-of-waits.md): a loss beside a retired site, an override wrongly called free, and backups that broke off.
- [The crew, the store and the links](check-of-the-crew-and-the-store.md): a scrub of many documents that would have taken an hour, and a stall that passed for a flood.
- [Redlines and six late fixes](check-of-redlines-and-late-fixes.md): the same changes as before, and a stall that can still pass for a flood.
- [Matters](check-of-matters.md): no leak, but lists that timed out, and charges under the wrong matter.
- [Caps and bills](check-of-caps.md): no cap passed under 80 faults, but days on the disk that counted as empty, and a bill for the wrong month.
- [Old versions on the disk](check-of-shelved-versions.md): chunks used before their commit, a crowd of old bases, and what grows.
- [Sieves, drafts and rounds](check-of-sieves-and-rounds.md): no wrong answer, and a load that ran out of descriptors.
- [Day, Peak and overload in 0.4](day-and-peak-in-0.4.md): what the last changes gained, the profiles, and where each missed aim is explained.
- [Details, stopovers and closed days](check-of-details-on-disk.md): no wrong answer, rows without a bound, and steady work by the minute.
- [Settling](check-of-settling.md): a death that went unnoticed, shards handed to blank replicas, and a third as many moves.
- [Search, and what needs me](check-of-search.md): no leak, but an index that every reboot threw away, and erasures that rewrote it many times over.
- [Ten million documents](ten-million.md): starts, opens and idle work that do not grow, and lists, erasures, returns and imports that miss their aims.
- [Cold documents](check-of-cold-documents.md): no lost change, but imports without titles, and a return that swamped its donors.
- [The table of waits, again](waits-again.md): a slow disk beside a lost site costs seconds, and a site far behind on a thin line is worse.
- [Continuous backups](check-of-continuous-backups.md): a second restore that mixed two histories, a new key that restored nothing, and a slow store that never caught up.
- [The figures of 0.4](figures-of-0.4.md): the commits and single runs behind the page of figures, and how much time the host withheld.
- [Proxies and `dev --secure`](check-of-proxies.md): IDs with dots refused at the node, and new filters that a node of 0.3 ignores.
- [The last wrong answers](check-of-the-last-wrong-answers.md): leaps over an override, a debt that was never paid, and a lone site taken for a drill.
- [The carry](check-of-the-carry.md): room that two sites could both spend, and an oracle that excused too much.
- [The last waits](check-of-the-last-waits.md): a text that waited to be warmed and overwrote later edits, and ledgers that differed only by the probes.
- [Early texts](check-of-early-texts.md): nothing lost, an oracle that panicked, and a 500 from a damaged chunk.
- [Counts and queues](check-of-counts-and-queues.md): no wrong answer, and a wrong sieve that `verify` cannot see.

## The fixes of 0.5

- [The independent checks of 0.5](checks-of-0.5.md): what each tried and found, what held, its leads, and the steps for each open find.
- [Peak on the real contract](real-contract.md): the first runs on a quiet machine, and where a node's time goes.
- [Where an edit's CPU goes](an-edits-cpu.md), beside the limit.
- [A lost machine among twelve](a-lost-machine.md), at 50,000 edits/s.
