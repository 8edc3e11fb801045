# bounds-1: several routes had no bound on their memory or time

Found while other bugs were being fixed or their fixes checked; by whom was not recorded.

## How it showed
By [listing every route](../../../docs/bounds.md) with its bounds, and attacking those that seemed to lack one, with a budget of 512 MB.

- `escapes`: unread named versions and suggestions made of control characters took a node to 1.0 GB.
- `version-lists`: 240 lists of some 12,000 named versions took it to 1.2 GB, and a bystander waited 27 s.
- By reading: one credential could keep all of a node's 256 ledgers open, with two pages each. An administrator's backups, and the patches of a restored edit, were not counted.

## Cause
An answer was counted by its text, though the encoder makes each string whole, at up to six bytes a character. The others were not counted at all.

## Fix
Named and past versions are written in pieces. The words of a page count seven times, and a catch-up or a paragraph whose JSON would not fit in the memory for answers gets 413.
A name's lists of versions are made one at a time. They, ledgers, CSV files and backups count as unread.

## Tests
Those two attacks, and `ledgers`. `TestUnreadAnswersOfControlCharactersStayWithinTheBudget`, `TestOneNamesListsOfVersionsAreMadeOneAtATime`, `TestUnreadLedgersCountAgainstTheirReader`,
and `TestEveryRouteAndToolIsListedWithItsBounds`.

## Cost
At each node a credential with the default bounds can have about nine full pages, sixteen ledgers or two backups on their way, and then gets 503.
An administrator's revocations were [bounded later](bounds-6.md).

## Independent check
The tests of ledgers and of control characters fail without their fixes. Floods of replaces, batches and lists of holds stayed within 512 MB.
[Searches and lists of documents](bounds-3.md), [walls and ends of shares](bounds-4.md) and [streams](bounds-5.md) were not bounded.
