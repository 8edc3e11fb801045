# Four smaller finds of a deal (DEAL-10, 12, 17, TC-7)

Status: fixed. Found by independent checks.

| what showed | cause | fix | test |
| --- | --- | --- | --- |
| An imported redline's "clause 3" was signed for another clause, once its new clause was rejected. | Only a reply recorded what a pending reference means. | An import does too, if it has at most 5,000 changes. That costs one more pass over such a file. | `TestAReferenceThatAnImportedRedlineTypesMeansItsOwnNumbering` |
| "4 above" was signed for a clause that had moved below. | The word was kept as it came. | It turns round, in English, once either paragraph has moved. | `TestAReferenceSaysBelowOnceItsClauseHasMovedThere` |
| A guarded rewrite that added words left a comment on no words. | It retypes its last word, so that it has rivals. | That word keeps its comments. | `TestAGuardedRewriteThatOnlyAddsKeepsAComment` |
| An agent's retry rewrote the clause that had been moved into its clause's place. | `current` was whatever lay at the old place. | It is empty once the paragraph has been cut or moved. Plain text has no such record. | `TestAnOutdatedRewriteIsNotOfferedTheClauseThatTookItsPlace` |
