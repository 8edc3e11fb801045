# empty-flags-1: `wall --lift --name ann` lifted the whole wall, and an empty flag passed for none

Found by an independent check of the clients and connectors.

## How it showed

A wall kept ann and bob out. `wall w --lift --name ann` succeeded, and bob could read the document. `wall --name bob` only listed the walls.
`share --end ""` ended nothing, `edit --old "" --new XX` inserted at offset 0, and `export --named ""` wrote the present text. All succeeded.

## Cause

`--lift` excluded only `--docs`. The commands told whether a flag was given by whether its value was empty.

## Fix

`--lift` goes with none of a wall's parts, and each of those needs the wall's ID. An empty `--name` or `--docs` beside others is refused, where the wall used to be raised without it.

Every command that is a client of a cluster refuses a flag that is given an empty string, but for `--new`, `--reason` and `--ca`.
That also covers `edit --base ""`, which took the newest version, and `edit --id ""`, which took a new ID.

## Tests

`TestASlipInTheFlagsIsRefusedBeforeAnythingIsSent`.

## Cost

A script that gave an empty value to mean the default must leave the flag out.
