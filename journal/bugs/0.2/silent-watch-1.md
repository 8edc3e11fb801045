# silent-watch-1: a watcher that came back with a version which the site lacked heard nothing for up to 3 s

## How it showed
Found by `make disks`. `verify --seed 167285387 --faults rot,kill,isolate --docs 12 --duration 2m` reported `no-status` on idle cores: a watcher heard nothing for 2.2 s.

## Cause
The record shows it. With one site dead, the watcher was sent an edit by a second, which was then killed too. It turned to the third, with that edit's version as `since`.
That site could not apply the edit until another was back. Its request waited for the version, as it might for 3 s, and the stream began only then.

## Fix
A watch waits a second for other sites, and then gets 503 `behind`, so that its client can ask again or go elsewhere. That holds for a range's `at`, and for a document that the site has not heard of.

To begin the stream at once, with statuses, would keep a client at a site that has nothing for it. A site that lacks the version has always answered 503.

## Tests
`TestAWatchWaitsOnlyASecondForAVersionThatTheSiteLacks` and `TestAWatchWaitsLongerForATextThatIsLoading`.
The seed fixes the faults but not their effect, and passed when it was run again before the fix. So we made the case on real processes, with one site's links slowed by 2.2 s.
Before, the watcher heard nothing for 2.2 s. After, it got 503 at 1.0 and 2.0 s, and its stream at 2.2.

The steps of `make disks` were then run on ce0558e, on five shared cores. The simulator's step passed, and so did the third.
`verify` ran twice on that seed, with nothing wrong. With the machine overloaded (8 hiccups) it had 585 `stalled` and 2 `no-status`; with no hiccup, every promise held.
Both silences were of one watcher: a reset of 3 MB took 1.6 s, and the statuses behind it, written half a second apart by their staleness, were recorded all at once. The 585 were not traced.

## Cost
A watcher at a site that is one to three seconds behind must ask again. A new watch still hears nothing while its text is loaded: see [the limits](../../../docs/limits.md).
