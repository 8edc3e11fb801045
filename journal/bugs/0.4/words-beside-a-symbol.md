# Words that were typed beside a symbol went out in its font

Status: fixed.

**How it showed.** A clean export read "ισ νοτ παψαβλε" for "is not payable". The text had the right words.

**Cause.** New words take the look of their neighbour. An import gives a symbol its Unicode character, but leaves its font in the look.

**Law.** A file gives a symbol font only to the characters that came in it.

| tried | result |
| --- | --- |
| Drop the font from a run whose definition has a symbol | Mends a known symbol with a font of its own. It misses a style's font, a space or a digit in Symbol, a font for which we have no table, and every note. |
| Drop every symbol font | Not built: a Webdings "a" is in the text as "a", so its picture would become a letter. |
| Have typing not take that look | Not built: the page, the plain rewrite and every client would each need the rule. |
| **Record each character that came in such a font, and split the run** | Chosen. All ten kinds pass, in the body and in a note. Where a style gives the font, the run names the nearest ordinary one. |

**Found on the way.** Rewording a note wrote the *drawn* characters of a split run back under the symbol font. It now writes their codes.

**A wrong turn.** The first version also changed the font of any letters in a symbol font that no import had recorded. But an import of 0.2 left a symbol's code in the text, so "10 μg" would have gone out as "10 mg".
Such letters now go out as they did, and [the self-check](../../decisions/self-check.md) asks a person. That also covers a symbol style that is applied here.

**Left.** In a font for which we have no table, a word that begins with the very letter of the symbol, and is typed against it, has that first letter drawn as the symbol.

**Test.** `TestWordsBesideASymbolGoOutAsTheyRead`, `TestWordsBesideASymbolInANoteGoOutAsTheyRead`.
