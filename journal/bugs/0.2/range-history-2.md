# range-history-2: a range's history at an earlier version could differ between sites

Found by the random comparison for [range-history-1](range-history-1.md). It needed no fault.

## How it showed
In 34 of 407,520 ranges, a site that had further edits listed other entries than one that had only the version asked for.

## Cause
Such a site goes by its index unless an edit that the version lacks has touched the range, and otherwise replays the version's own edits. But an edit that is lacking also changes what the index says of later ones:

- It leaves its rival, or its copy, with a mark. That can lie beside a range which it has not touched itself.
- If it deleted all of the range, the search could take the empty range back to the wrong side of a later edit, and miss that deletion.
- If it deleted the words between two patches of a later edit, or the words that one replaces, the index has other effects for those patches.

## Fix
The site also replays if a mark touches the range on the way, or if the range's length is different at the later version. That left 3 of the 34, and made none worse.

## Tests
`TestARangesHistoryDoesNotDependOnACopyThatItsVersionLacks` and `TestARangesHistoryDoesNotDependOnItsDeletionThatItsVersionLacks`.

## Cost
More queries about a range at such a version take a replay, which is 503 if it outlasts the request. Those about the present text are as before.

## The third cause
An edit that the version lacks can shape a later edit's effect only by touching that effect. So the search also follows the whole of each effect that has touched its range, and replays if a lacking edit touches that.
To replay always would be simpler, but the editor asks at its own version, which on a busy document nearly always lacks some edit. `TestNoRangesHistoryDependsOnAnEditThatItsVersionLacks` checks every character of 200 random sets of three concurrent edits.
