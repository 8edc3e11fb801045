# security-5: a Word file of 15 KB took memory without bound

Found by an independent check of f9f5be0.

## How it showed

One run with 1 MB of properties and 4,000 different children took a node with `--memory 512MB` past 1.5 GB.

## Cause

Each child became a definition with a copy of the properties, even after its memory had been refused. The bound on properties was checked only for runs with text.

## Fix

Every definition is made by `importer.keep`, which counts all its bytes first and makes nothing after a refusal. The loops over runs, blocks and tokens stop at a refusal, and the bound on properties holds for every run.
A search for more of the kind found two: styles and lists were counted at a fixed price whatever they inherited, and a label could be tens of kilobytes for each reference. The first are now counted as they are stored, and a label takes no more numbers after 100 bytes.

## Tests

`TestAnImportBuildsNothingOnceItsMemoryIsRefused` (docx) measures what is allocated, also for repeated references to one long note. `TestWhatListsRepeatIsCounted`. `TestASmallWordFileStaysWithinTheBudget` (attack) uses real nodes, and the file has joined `make attacks`.

## Cost

Tables' properties are now counted, as are the other fixes' additions: a dense contract of 3 million characters reserves 119 MB, and not 115 MB.

## Independent check

The reproduction takes a node of the old code past 1.5 GB, and one of the new to 74 MB. Its replacement again kills a node that runs away.
