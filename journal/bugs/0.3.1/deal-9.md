# deal-9: their new reference became dead words

**Found by** a tester who played a deal through the API, on three real nodes.

**How it showed.** They added "Subject to clause 4" with a new bookmark on a clause of ours. Once that clause had another number, the words named the wrong one, and nothing was listed.

**Cause.** A reply took over no bookmark, and dropped each field that named an unknown one.

**Fix.** `docx/reply_bookmarks.go` takes over each bookmark that their file refers to. One on our words is placed at once, since it changes nothing. One on their new words comes with those. If its clause has gone here, it has no place, and the reference is listed as broken.

**Options that lost.** Bringing the bookmark with the reference would need a suggestion that acts in two places, and several references may share it.

**Cost.** A bookmark stays if the reference to it is rejected. No reader sees it.

**Test.** `TestTheirNewReferenceFollowsItsClause`.
