# Switched-off headers and a form's other wordings went out

Status: fixed.

**How it showed.** Our first draft and its clean export had a first page's header that no page showed ("Our floor is 80"). The draft also had a text field's default, and all the choices of a list.

**Cause.** A part went out if a section named it, and a form's data was copied whole.

**Fix.** A header or a footer that no page has goes out empty, and its pictures stay behind with it. Removing the reference was the other way, but a section without one takes that of the section before.
A form keeps only the value that it shows.

**Siblings that a first fix missed.** A clean export kept a list's entries in a header, a note and a text box, where the field stays live. A tick box kept its default, and a date control the date that had been typed over.

**Not changed.** A default export of a file that came from the other side keeps all these, as it keeps that file's hidden words.

**Test.** `TestAHeaderThatNoPageHasStaysBehind` and `TestAFormKeepsOnlyWhatItShows` (seven forms in four places) search every part of two turns, a default export and a clean one.
