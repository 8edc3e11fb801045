# deal-14: a moved note came back as plain words

**Found by** a tester who played a deal through the API, on three real nodes.

**How it showed.** We moved a clause. With our changes rejected, its note read "106 units" for "10⁶ units", and had lost its reference and its link. Accepting their move of a note did the same to ours.

**Cause.** A note of their file was made anew from its words alone.

**Fix.** It keeps its own XML, with its changes accepted, the document's styles, and its pictures and links carried over. What it does not show is taken out, as from a draft of ours. Its lists are the document's, or are defined as those of the body are. The mark of another note is matched to ours by that note's words, since editors renumber their IDs. If none or several have those, it is a notice. One with a chart comes as its words, and the chart is a notice.

**Options that lost.** The first fix kept a list of properties, and lost all others.

**Cost.** Such a note is stored with its XML. An earlier build passes that over, and writes plain words.

**Test.** `TestAMovedNoteKeepsItsScriptsReferencesAndLinks`, `TestANoteThatIsAddedOrMovedKeepsAllItShows`. Also `TestAMovedNoteKeepsTheMarkOfAnotherNote`, `TestTheMarkOfANewNoteWithinAnotherIsListed` and `TestTheirNewNoteKeepsTheNumbersOfItsList`.
