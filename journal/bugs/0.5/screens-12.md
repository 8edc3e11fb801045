# screens-12: a cap misses an agent in another case

Status: open. Found by an independent check. A fix was made and undone.

**How it showed.** A pause of `Drafter` missed `drafter`.

**The fix that was undone.** Agents drew, and were capped, under their names in lower case. A second check found that worse than the bug. Beside nodes of release 0.4, an answered pause of `Drafter` was stored as `drafter` and bound nothing there. After the upgrade, a new cap forgot what such an agent had spent that day, and of two stored caps in different cases a pause reached only one.

**What a fix needs.** A format gate that takes effect at the start of a day, since draws are kept by a hash of the name, and one rule for stored caps in several spellings.

**Test.** None in the project. The check's script for the mixed cluster passes again.
