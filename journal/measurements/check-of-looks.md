# An independent check of raced formatting

Status: a record of one build.

What broke, and how it was mended, is in [race-checks](../bugs/0.4/race-checks.md). All runs were on real processes, on three cores of a crowded machine, so the times are rough.

## Under load

`bench peak` at 500 edits a second, on an imported contract of a million characters. Three people each formatted some words every 2 s, and each site was asked for To check and an export. One site was cut off for 30 s.

| | 0.3.1 | before | after |
| --- | --- | --- | --- |
| Edits refused | 0 | 0 | 0 |
| To check and exports that got 503 for races | | 21 of 21 at the sites that had a majority, from the cut on | 0 |
| CPU seconds of one site: 25 s before the cut, and the cut | 7, 10 | 10, 20 | 9, 12 |
| A node's memory, MB | 143 | 149 | 170 |
| Items at the end | 1 | no answer | 1 and 2, in two runs |

A cut-off site answers To check and refuses an export, as in 0.3.1. Once the load ends, a node uses as little CPU as in 0.3.1.

## Variations

Five kinds of formatting (bold on one word and on three, a style, a list, a link) met eleven changes (rewrites, replacements, moves, copies, cuts with later pastes, and retyping). Each pair ran on lines with and without IDs, in both orders at one site, at two sites at once, and with the link between those cut.
Of 440 races, 216 kept the formatting and 218 more listed it. The other 6 deleted a word and typed it anew, which loses it at one site too.

A footnote that a person placed stayed there in 36 of 36 races with a move, a copy or a rewrite.

## Reverts

Of three failing histories, one was new and one old, and both are mended. The third, a second revert that still had a suggestion, did not recur in 72 runs. A change that stops a revert from proposing only to move pins had been merged since.

## Read, and not run

A race holds no words, and its check ends when the document is erased. A cold document is loaded until its races are checked. A cut-off site that has found a loss stays awake until it can log it.
The fixes of old comments' ranges, and of settlements after expiry, were only read. Peak's full rate and size were not tried.
