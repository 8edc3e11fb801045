# A control's tag went out from our own draft

Status: fixed. Found by an independent check.

**How it showed.** A template's content control had the tag "fallback-is-900", and the turn had it too. So it had the names of a form's macros.

**Cause.** They were not among the descriptions that are taken out of our own draft.

**Fix.** They now are. The firm's copy keeps them.

**Test.** `TestNoTagOrMacroGoesOutFromOurOwnDraft`.

**Cost.** A program that fills controls by their tags cannot fill a file that we sent.
