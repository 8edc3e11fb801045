# Replies had notices of differences that we can take over

Status: fixed.

`make word` failed on three. With twelve real files it failed on six more deals, and on three files that LibreOffice had saved.

| notice | cause | fix |
| --- | --- | --- |
| the spacing of their new paragraph | It had the properties of its neighbour, but another format for its end, so it counted as unknown and lost them. | A paragraph that is like one of ours but for its end keeps its properties. |
| the spacing of paragraphs that they brought back by rejecting our deletion | The survey knew only the properties of what the sent file kept. | It also knows those of what that struck out. |
| a font, after they rejected our change of it | A turn tracks our fonts, but no reply suggested one. | That rejection is a suggestion. |
| the borders of a paragraph | Two had the same words, and they deleted the first. Both comparisons kept the first. The notice was true, and the suggestion wrong. | Of two such paragraphs, the one that looks like theirs stays. |
| the font of "the" | The survey paired one "the" with another among their new words. | It passes over a few words whose twin, with the old facts, lies in a change beside them. |
| the size of a page's number in a footer | LibreOffice wrote "3" for "1", which counted as new words. | New words in a field may have the facts of those that they replace. |
| the spacing of an empty paragraph | It only ended a section, and LibreOffice writes such a one anew. | That is passed over if the editors differ. |

**What failed.** With only the survey changed, the deals passed, but the properties were lost with no notice. A deal does not compare formatting. The tests in `needless_notices_test.go` count the property in the export, and showed two causes:
a definition that had been looked up before it was made, and an empty `rPr` that rejecting a deletion leaves.

**Left.** Their rejection of our indent or spacing is still a notice.

**A wrong test.** One replaced " w:" throughout a file, to change its prefix, and a real file has that among its words. It now replaces it only in tags.
