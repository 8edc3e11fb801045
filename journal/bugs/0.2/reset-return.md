# reset-return: after a reset, a returning site waited for timers and copied a text twice

Found by [timed returns](../../measurements/timed-returns.md) on d370568, with a reset at a random moment of each.

## How it showed
Over real TCP, while Peak went on, the contract was identical 3.1 to 6.8 s after the reset. Traces showed three waits that the links did not need.

## Cause
- After a TLS handshake a link put off its next dial for 0.7 s, to let that connection answer. The wait went on though the connection had been reset.
- A new connection starts slowly, and first carries what waited for it. So the donor's answers to probes were over 1.2 s apart, and it was graded Down with its link up again.
  That cancelled the fetch. Its 16 MB of replies still came, were thrown away, and were asked for again.
- The text's manifest was then asked of the third site, which had to take a checkpoint first. The donor was heard again meanwhile, but was not used until that request ran out, after 0.7 s.

## Fix
- That wait to dial ends with the link's last connection.
- A fetch of a text or of history lasts until its site has been Down for 0.7 s. One that holds up a whole shard ends at once, as before.
- A donor that is heard again ends the wait for another site's manifest.

## Tests
`TestAHandshakeWhoseConnectionBreaksDoesNotPutOffTheNextDial`, `TestRepliesAreNotWastedWhenTheirDonorGoesUnheardForAMoment` and `TestADonorThatIsHeardAgainEndsTheWaitForAnotherSitesManifest`.

## Cost
If a donor is really lost, the third site is asked 0.7 s later.

## Left
A return is [often late without any reset](stalls-4.md), and a reset early in one begins it again.
Over real TCP the link was then back after 0.5 to 0.7 s, where it had taken up to 0.9, and no fetch was cancelled in twelve returns. But those took 3.3 to 5.9 s from the reset, so **no gain in the total is shown**.
