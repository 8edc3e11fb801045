# papers-11: another deal's comment went out in our next turn

- **Found by:** a tester, with two deals that were made from one precedent.
- **How it showed:** The other deal's file had no mark, the same date of creation and one of our paragraphs. It got 201. We rejected all its changes, and the next turn had its comment.
- **Cause:** Whatever was taken as a reply counted as theirs, though nothing showed that it was.
- **Fix:** A remark goes back out only if its file has something of our turn: the mark, most of our paragraphs, a comment from this negotiation, or a tracked change of ours with its words and its date. Any other is in doubt, and internal. A person shares it, or gives it an external reply. So does a later file that has it and is not in doubt.
- **Not taken:** Holding back the comments of every file without the mark. Many firms strip a file's properties as they mail it, and their threads must go on.
- **Left:** The file's words are still their wording, as the contract demands of any reply: see [K5](K5.md). Another deal's file with most of our paragraphs cannot be told from a reply that was stripped, so its comments go out until the right file has come.
- **What failed:** The first fix demanded all our paragraphs, which needs no guess. A tester showed that it held back the threads of an ordinary reply without the mark, as soon as that had one untracked change.
- **Cost:** The comments of a reply that was written anew need a person. No new format: an amendment keeps them internal, and 0.3 obeys that, though only a newer node lets a person share one.
- **Test:** `TestOnlyTheCommentsOfAFileThatHasWhatWasSentGoOut`, and `checkCommentsInDoubt` over the API.
