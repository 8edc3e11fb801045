# Pins: offsets in a leaf, and not segments

Status: stands.

**Problem.** Comments, suggestions and formatting must keep their places for good, at the same offsets at every site, although sites purge deleted text at different times.
The study of documents found that offsets kept beside the text disagreed between sites in 8% of trials. A Word import brings up to 350,000 pins in one edit, and text without pins must merge as fast as before.

## Options

Only the last was built. The others lost on paper.

| option | why not |
| --- | --- |
| A segment of length 0, inserted by the merge rule (the design's choice) | Every pin cuts the text, so an import has 700,000 segments for each read and merge to walk. A pin would be an origin for later inserts, so the rule, purging and the encoding all change. |
| A character's pin, with a stub segment for a purged character | The rule is untouched, but stubs must be told from fences, and are never joined. |
| **A sorted list in each leaf, of positions among its stored characters** | Segments do not change at all. Four places must move the list: an insert, a split, a join and a purge. |

## Why no stub is needed

An insert lands right after the visible character on its left, and so before any tombstones that its author had. Once a character is dead in every usable version,
nothing can ever be inserted between it and the next character that the leaf stores. So each stored character has three *slots*: its two sides, and one for whatever was tied to purged characters just before it.
Purging moves a pin to that slot, and no version can tell.

The same fact gives a limit. Text that replaces the first character of a range lands before a `Right` pin on that character, so it is outside the range (`The Purchaser[] pays`).
A `Left` pin on the character before takes it in, and takes in a pure insert there too. To have the one without the other, the pin would need a new character in each version that replaced its own, with a rule for concurrent replacements.
We left that to the replacing edit, which can unpin and pin again. `TestWhereTextLandsAmongPins` has the cases.

## Versions and copies

A pin names the edits that added and removed it by their full numbers, not by 30-bit dots, so it never needs rewriting. All that is equal among one edit's pins is one shared record, and equal data is interned.
Each copy of an edit adds its own pins, and a reader takes the least data among those in its version. Merging copies on arrival would have made one version read differently at a site that had seen more copies.

An unpin counts only if the pin lies where the edit says, and its site had seen the pin. Any looser rule would depend on the order of arrival.

## Numbers

`BenchmarkImport` at d8c4326, on a busy shared machine: 350,000 pins with 51 distinct values in 3 MB apply in 81 ms. The document then has 8.8 MB of heap, which is 16 bytes for each pin.
It decodes in 11 ms, and reading the pins of 100 characters takes 9 µs.

`TestAgreesWithModel` gives a third of its edits pins and unpins, some at wrong offsets and some of pins that the base lacks. Its model ties each pin to a character and never purges.
It checks every pin after every edit, and ranges at old versions, through copies with other data, half-done sweeps, cold histories and restarts. 500 seeds passed.
