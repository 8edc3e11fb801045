# core-5: a cut-off site answered 503 to a plain read of a legal hold

Found by a tester of the core.

## How it showed
The other settings were given, marked stale, and the API's page said the same of this one.

## Cause
That read was always fresh.

## Fix
It is fresh whenever the site can be, and is otherwise marked stale. Our clients ask with `fresh=true`.
A first fix left the clients as they were, so `quillmesh legal-hold` called a held document not held (stores-3).

## Cost
The command of 0.3 takes no notice of the mark, so it must be upgraded with the nodes. Erasing is still refused whatever it says.

## Tests
`TestACutOffSiteGivesALegalHoldMarkedStaleAndOurClientAsksElsewhere`.
