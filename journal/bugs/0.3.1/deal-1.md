# deal-1: a restore kept their accepted change in a header or a footer

**Found by** a tester who played a deal through the API, on three real nodes.

**How it showed.** We accepted "Binding offer" in the footer, and restored the version from before their reply. The footer still said so.

**Cause.** An acceptance there is a register. A restore set the registers that the old version had, and cleared no newer one.

**Fix.** `rewrite.Restore` also takes back the acceptances, and the confirmations of typed references, that the old version lacks. Every other kind of register was looked at: each is a definition or a record that shows nothing by itself.

**Options that lost.** Clearing every newer register would erase the turns, and what pending suggestions need.

**Cost.** One pass over those registers.

**Test.** `TestARestoreGivesBackAnyVersionOfANegotiation`.
