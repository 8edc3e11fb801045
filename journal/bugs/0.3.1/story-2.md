# story-2: a comment's rewording that had got 412 replaced a later one

Found by a tester of the core.

## How it showed
Its host was cut off for two seconds, just after logging it. The heal committed it, as a rival of the later one.

## Cause
A fresh read does not have what a silent member has logged alone.

## Fix
A change or a resolution of a comment first has any silent member dropped, which cuts those entries.

## Cost
They wait up to 2 s more as a site falls silent. One that was logged under 0.7 s before is still a race, which either may win.

That race is between two requests that are both unanswered, since no node gives one up so soon. A lease does not help, as the entry is logged already. To close it, every such change would have to hear from the third site, or drop it.

## Tests
`TestARewordingThatWasGivenUpAtACutOffSiteUndoesNoLaterOne`.
