# FIRM-2: one person had several names

Status: fixed. Found by an independent check.

**How it showed.** A colleague who was mentioned by her signature was never told (FIRM-2). A document stayed in Needs me after she had answered (FIRM-6). `suggestions?author=ann` was empty if Ann had a real name (TC-6), and so was the retry of a revert after a change of real name. A pause of `Drafter` missed `drafter` (screens-12).

**Cause.** Each place compared names in its own way.

**Fix.** Mentions, Needs me, teams, shares, walls, caps and the filters of suggestions and spend take the login out of a signature, and ignore case. An agent draws under its name in lower case. A cap that release 0.4 set with capitals keeps its spelling, and its agent draws under that, so an upgrade forgets nothing under it. The index is made again.

**Test.** `TestALoginInAnyCaseAndASignatureAreOnePerson`, `TestAnAgentDrawsUnderTheSpellingOfACapFromRelease04`.

**Cost.** Two logins that differ only in case now have the same teams and shares, as they had the same walls. On the day of the upgrade, `agent:*` and `agent_limit` count afresh for an agent that has capitals in its name and no cap of its own. Reports still list each spelling in a row of its own.
