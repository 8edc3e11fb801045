# The testers' unconfirmed leads of 0.3.1

Status: stands.

We tried those that could be a loss, a leak or a silently wrong answer, on three real processes.

| lead | what it showed |
| --- | --- |
| The command compares groups otherwise than the nodes | **Real, and fixed.** Sharing with "Équipe fiscale" as editor, and then with another spelling as reader, left both shares, and the higher counts. Nodes mend a spelling only if they know one credential with that group. The command now compares as they do: `TestALowerShareEndsAHigherOneHoweverItsGroupIsSpelled`. |
| Damage over the whole end of the write-ahead log reads as a torn end | No loss, in one run. With one site cut off, an edit was acknowledged, both its holders were killed, and the last 167 KB of one's log were overwritten. That one and the third answered `recovering`. Once the other was back, all three had the edit. |
| A suggestion's retry says `outdated` after its rejection | Not seen: 45 of 45 said `rejected`, over every choice of three sites. `recallState` now reads afresh before it says either. |
| A second `import --replace` of a large file gets 409 | Real, with 2.8 million characters. The text is right, and the error is told. The likely cause is that the comparison stops by the clock, so its patches differ. |
| A repeated `earlier 90m --restore --base V` means another version | Real. The second run restored a clause again, as a listed conflict. The command's own advice gives the version and not the time, and that is safe to repeat. |

Only read, and not tried:

- `Tally.Contend` lapses after 15 s. That could let a credential pass its bound on holds, which is no part of the pool's law.
- `BackupView` may break off a long copy, with an error that says to take it again.
- Two racing copies that both say `duplicate: false` had the right sums.
- The narrow lines, the drain, the router and the large handoffs cost time, or give an error.

Not tried, and it could matter: a restore from different backups at each site, which may make several cutoffs of shares and lifts.
