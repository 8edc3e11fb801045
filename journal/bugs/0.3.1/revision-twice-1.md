# revision-twice-1: a file has one revision ID twice

**Open, with no marked test.** Found by a suite of F9. No fix was tried.

## How it showed
After the firm's copy has been imported again, a file that we give out can have one revision ID twice. `make word` fails on that, and on three needless notices.

## Cause
Not traced. It shows in `TestOnlyWhatWasMeantGoesOutHoweverOftenTheFirmsCopyIsImported/nasty`, seed 8, under `make word`.
