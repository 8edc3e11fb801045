# deal-8: an accepted choice in a form went out as the old choice

**Found by** a tester who played a deal through the API, on three real nodes.

**How it showed.** We accepted Delaware for England in a list, and a tick in a box. The next turn had England and an empty box.

**Cause.** The new words stayed in the field, whose XML has the old state. An export drops the words of such a field, since Word shows the state.

**Fix.** A field whose words a reply has changed goes out as those words, unless Word computes it from the text itself (`hasLostItsSource`). That covers properties and dates too, and changes that 0.3 accepted.

**Options that lost.** Writing the new state into the form would keep the control, but would mend only forms.

**Cost.** The form is plain words from then on, as when we type over it.

**Test.** `TestAnAcceptedChangeInAFieldGoesOut`.
