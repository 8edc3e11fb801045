# page-9: an unsent note vanished when a colleague retyped its word

**Found by** a tester of release 0.3, in Chromium on three real nodes.

**How it showed.** Offline, Ada added a footnote behind "agrees", or hid the words behind it. Bob retyped "agrees". The bar said saved, and the note was nowhere.

**Cause.** An object is a statement on a character. `Layer.receive` dropped the statements of the characters that others deleted.

**Fix.** The object moves behind the new words and is sent as unsure, so it is on To check, as when the cluster moves one. A new link, formatting or a removal that has lost all its characters is set aside for its author. A second tester found the last two.

**Cost.** None.

**Tests.** `web/browser/unsent.test.ts`: her footnote, the words that she hides, her link.
