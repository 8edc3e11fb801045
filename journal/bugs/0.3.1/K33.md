# K33: a slow link was not routed round

**Fixed for a link whose round trip is a second or more.** Known from the project's own documents.

## Cause
The third site relayed entries, but probes, fetches and requests kept to the slow link. A relay for those was chosen only for a link that did not work at all. Nodes advertised whom they reached, and not how quickly.

## Fix
A link between sites that has lagged for a second goes by the third site, if neither of that one's links lags. Nodes advertise their lagging links under names that release 0.3 ignores. Copies of texts and history stay on the direct link.

## Cost
Such a link's edits cross the third site's line too.

## What is left
Staleness as packet loss begins is open. Repetition begins after the third loss, and leaves out what already waits on the control connection. `TestBugMessagesWaitBehindALinksFirstLosses` shows that with a stalled connection. The fix also caused [lines-3](lines-3.md).

## Test
`TestALinkThatLagsIsRoutedRoundWhileThatIsQuicker`.
