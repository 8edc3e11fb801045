# FIRM-3: sums and names passed a wall, and totals lost rows

Status: fixed. Found by an independent check.

**How it showed.** A walled member of a team read a walled document's agents, models and people (FIRM-3). A final bill shrank after a restriction, without a word (FIRM-4). A document's spend named an earlier matter that was behind a wall (FIRM-10).

**Cause.** A report hid a charge only if it was grouped by the hidden thing, and then dropped it. Only restricted matters were hidden. Usage, the metric of agents and caps hid nothing.

**Fix.** `HidesCharge` is asked of each charge's own document and matter, whatever the grouping. What it hides goes in one row with no names, in reports and in the ledger. A filter by agent or model is refused if anything in its range is hidden, whoever spent that. Usage and the metric have a second report, for those outside some restricted matter. A cap's `used` is then what the caller may see, and is marked `partial`.

**Test.** `TestWhatACallerMayNotSeeIsInOneRowWithNoNames`.

**Cost.** For a reader from whom something is hidden, a report reads the sums by document, and not the shorter ones by agent.
