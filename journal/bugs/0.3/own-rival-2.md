# own-rival-2: the history did not name an author's own replacement

A suggestion from before format 12 has no [lookouts](../../decisions/lookouts.md), so [their fix](own-rival-1.md) did not reach it.

## Cause

The history passed over every edit by the suggestion's author. Its random tests wrote no letter twice, so no words were ever typed back.
A test in a text of one letter also showed that it missed other authors' edits there. If the first or last character had been lost, the way back followed the wrong one, and ended with too short a span.

## Fix

The author's edit is a rival if it replaces a character of the patch that the base has (`history/meeting_self.go`). After a race its effects may not show that, so any replacement that reaches the patch is named, once one of those characters has been deleted. A settlement is a rival whoever made it.

A guard that has lost an end goes back by its neighbours, which takes in the lost character. The way back ends early only at an import, or at a paste of the words with their neighbours. After such a paste the rivals are unknown, and the place is listed.

| Option | Verdict |
| --- | --- |
| Name every replacement by the author that touches the patch | No. It lists a correction to words that were added beside it. |
| Notice on the way back that a later edit wrote an end | It missed rivals in over 30 of 20,000 histories. An older character can stand at a lost end too. |
| **The guard's pins say whether an end was lost** | Chosen. |

## Tests

`TestTheHistoryMissesNoRivalOfWordsThatWereTypedBack` compares the history with a lookout in a text that forgets nothing. Without a race or a lost end, the rivals must be the same.
In 100,000 histories at one site it missed none of 12,632 rivals, and named 13,278 edits. In as many at three sites it missed none of 14,482, and named 16,568.
