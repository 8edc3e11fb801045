# late-load: a returning site began its load late, and had a long replay to make

## How it showed
A full run of CI at 217beda3 found it. In `TestAResetDuringAReturnCostsLittle` the first return was identical 3.5 s after the heal, though the site was ready after 1.6 s. Most returns took 1.7 to 2 s.

## Cause
Nothing had been lost in the reset. Traces of all three nodes showed two other things.
- The contract's chunks were here after 0.9 s. But its load began only when a request was let in, after the view changes, at 1.6 s.
- For 15 s after an image, the next was put off until the replay was four times as long as usual: 1.6 s by the estimate. If the edits paused meanwhile, nothing looked at the document again when the 15 s ended.
  So what a return had to replay depended on how long before the last edit the last image had been written. Only a first return met this.

One return replayed 41,000 edits, and took 2.4 s. Another replayed 38,000 on busier cores, and took 2.95 s. The test's load can leave 73,000. The run of 3.5 s itself was not traced.

## Fix
- A request that is refused because its replica does not serve yet has the text loaded as well as copied, if a snapshot has changed it.
- An image is put off for 3 s after the last, not 15. A document whose image is put off is looked at until it has it.
- Those two left up to 27,000 edits to replay. On a crowded machine that took 2 to 3 s, and two returns missed the limit. So a pause of 3 s in a loaded text's edits now brings an image, if the replay is over 0.1 s.

On eight cores of a crowded machine the test then ran four times: 19 returns took 1.6 to 2.1 s, and the first of each run 1.6 or 1.7. The second run was stopped after four, for lack of time.
With a new burst of edits before each, 13 more took 1.2 to 2.0 s. Most of what is left is the two view changes, which end about 1.6 s after the heal.

## Tests
`TestATextThatIsAskedForIsLoadedBeforeTheReplicaServes`, `TestALongReplayGetsItsImageSoonThoughEditsHavePaused` and `TestAPauseBringsAnImageThatSteadyEditsWouldNotYetBeWorth`.
The scenario `bug-history-dated-by-a-slow-clock` counted on the image that never came, to keep six old edits. They now expire, and a new step shows that an edit which the image lacks is kept.

## Cost
More images of busy documents. At 2,000 edits a second the contract gets one in 12 s, for one in 15. At 5,000 it gets three times as many, and each takes a quarter of a second of one core. Edits that come in bursts of 6,000 or more get one for each burst.
