# promises-4: two imports of one name both got 201, and the document had both contracts

Found by an independent check of f9f5be0.

## How it showed

Two files were sent to two sites under one name while the third site paused. Both got 201, and the text was one file after the other. It is also known-11.

## Cause

Any site logged an import, as an edit with the fixed ID `import`. Two honest clients so met the rule for one ID with two contents, which keeps both if a site is away.

## Fix

Only the decider logs an import. Another site first nominates itself, with the entries that already move that role. When its term begins it has applied every import that will ever be committed, so two never meet. An import that waits for an absent decider has it left out of the view, as a suggestion does.

## Tests

`TestOfImportsThatRaceOneMakesTheDocument` (conformance) pauses each site in turn. `TestAnImportThatIsAcknowledgedIsTheWholeDocument` (blackbox).

## Cost

An import at a site that does not decide takes two more commits, and moves the shard's decider. Beside a decider that has just stopped it waits for a view change, and beside a very slow one it can get 503.

## Independent check

It held in 36 races of three imports beside a site that was slower by 200 to 1,200 ms (`TestOfImportsThatRaceBesideASlowSiteOneMakesTheDocument`). A plain `PUT` that races an import is not ordered with it, as two `PUT`s are not: both may get 201, and the document is then the whole file.
