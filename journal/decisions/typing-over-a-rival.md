# Typing over words that a colleague has changed

Status: stands.

**Problem.** Two people select "two (2) years". One types, and the other starts half a second later. Her page has his first keys by then, so her edit is based on his, and the cluster rightly sees no conflict.
The text read "fone (1) yearive (5) years". A first fix put her words before his and showed both in a panel, but only in her page and only until she reloaded. A clean export had both wordings, with no warning.

## Options

| option | verdict |
| --- | --- |
| Hold others' changes back while there is a selection | A selection can stay for an hour. Any limit on the wait brings the bug back after it. |
| A field on an edit that declares a conflict | A second rule for conflicts, in the engine, for what the first can already say. |
| Word her first edit on the older base | Its structure is stated about the present sheet, and it may carry unrelated typing. The sync core would need two texts. |
| First delete, on the older base, only the selected characters that have gone | Built first, since it changes no text. When he had retyped only "2", the conflict was that one character: it offered "II" and nothing, and her words lay outside it. |
| **First delete, on the older base, all that she deletes of the selection and all that has gone** | Chosen. |

## What we chose

`Choice` follows the selected characters through the stream, and keeps the last version in which nothing within them had changed. If she then types over them, their deletion on that version goes ahead of her typing.
It is a rival of all that he did there. Her keys are based on it, so they are her side, and `wordings` has both whole. The deletion says `retypes`, so that it also meets her own replacement from another tab.

The deletion waits in the draft, under an ID that is numbered apart, so that typing keeps its ID when a crash brings back an older draft. It costs that one key a second round trip before it is saved.
Her words go before anything that he wrote in the selection's place, since he may be typing on at its end.

## Limits

- Between two tabs of one person, nothing is listed if the first deleted the words in one edit and typed in the next: one author's edits conflict only if both replace.
- If the older version is no longer usable, the deletion is dropped and her words are saved as before.
- A note within the contested words is listed to check, and not removed, as the deletion states nothing.

## How we know

`web/browser/rivals.test.ts` types in two pages at two sites, and reads the list at all three. The sync core's simulation types over selections through lost answers, catch-ups and reloads, and holds each deleted character to what its author chose.
