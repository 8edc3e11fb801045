# clients-10: "Replace all" froze the page

Found by an independent check of f9f5be0.

## How it showed

An edit of 30,000 patches took 40 s of processor time when the stream carried it back.

## Cause

`Layer.align` walked all the pieces once for each patch, and a catch-up looked through all the patches for each deletion.

## Fix

The pieces are cut in one pass (`splitAll`), and the catch-up uses a binary search.

## Tests

`web/test/replace-all.test.ts`.

## Cost

None.
