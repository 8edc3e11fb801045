# documents-7: listing one conflict took minutes

Found by an independent check of f9f5be0.

## How it showed

One edit changed 80,000 words, and a rival deleted the whole text. The list had no answer in 15 s, and other large reads got 503 meanwhile.

## Cause

`original` compared every deleted piece with every other, to leave out those that another contains.

## Fix

Equal pieces are found with a map. The search for pieces within others is made only if it reads at most 16 MB, which depends on the conflict alone, so every site gives the same answer.

## Tests

`TestTheOriginalOfManyPiecesHasThemAll`, and on real processes `TestAConflictOfManyPatchesIsListedInTime`.

## Cost

The `original` of a conflict with very many pieces may repeat words that rivals deleted from different bases.

## Independent check

The first reproduction passes unchanged, and a reading of the change found no way round it.
