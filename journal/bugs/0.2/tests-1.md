# tests-1: a browser test could wait for ever

Found by CI.

## How it showed
CI ran into its limit of 90 minutes, in "an edit is saved once though her new credential spells her name otherwise". With ten copies of that test on eight cores, 16 runs of 80 hung.

## Cause
The test asked the browser to hold back the next edit, and typed without waiting for that to be in place. If the edit got out first, the test waited for another, with no deadline.

## Fix
It waits until the edit will be held, and its wait for the edit has a deadline. Its steps and assertions are otherwise the same. Any file of web tests now fails after 20 minutes.

A second fault showed once in four runs of the whole suite on busy cores. The test before that one removed a browser's profile while the browser still wrote to it. That failed, the browser was never closed, and the file never ended.
The profile is now removed last.

## Tests
The same ten copies on busy cores: no run of 60 hung or failed.

## Cost
None.
