# desk-14: a merged rewrite dropped formatting from words that it only quoted (partly fixed)

- **Found by:** a tester of the clients.
- **How it showed:** A person raised the 6 of "106". An agent then replaced the sentence, on a base from before that. The 6 was flat again, and nothing was listed.
- **Cause:** A merged `replace` deletes its whole quotation, and the new words took their looks from its base.
- **Fix:** The words that a plain edit replaces count with the formatting that its site has seen since. Formatting that comes after such a rewrite, on a base from before it, is listed.
- **Left:** Two sites that each take one before hearing of the other. That is now one delay between sites, where it was all the time that the agent took.
- **Not taken:** Changing only the words that differ. Two rewrites of one sentence would then no longer conflict. A register for each rewritten line, as for [moves](moved-format-1.md), would give every edit of plain text a plan and a write.
- **Weighed later, on paper only.** [aims-8](aims-8.md) closed more cases at one site. For two sites at once nothing was built:
  - That register, only in documents with structure. Each rewrite would be a change of formatting in the watch and the history, and hiding that would make the builds' histories differ. A busy line's register would gain a layer with each.
  - A pin on each end of the formatted words, which an edit that has seen it removes. A dead pin then shows the race exactly, for moves too. But 0.3 would remove none, and a dead pin does not tell a rewrite from a deletion.
- **Cost:** A replacement on an older base, in a document with values, reads its looks twice more. Copies of it can differ in their looks, which the merge of 0.3 already settles (`TestCopiesOfARewriteThatSawOtherFormattingConverge`). Formatting on an older base compares that with the newest text.
- **Test:** `TestFormattingThatARewriteHadNotSeenIsKeptOrListed`. `TestBugAPlainRewriteDropsFormattingThatIsOnItsWayFromAnotherSite` shows what is left.
