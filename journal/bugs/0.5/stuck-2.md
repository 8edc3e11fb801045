# A hung or full disk kept its shards beside a silent site

Status: fixed. Found by an independent check.

**How it showed.** A site fell silent. A disk at another hung in the last second before the retirement, or filled at any time before it. Its 32 shards waited beside a sound neighbour.

**Cause.** The hung replica pledged in memory. It could then not be handed off, and its partner never heard of the pledge, so allowed no takeover either. A full disk was never called slow, and only a slow one was handed off beside a lost site.

**Fix.** Any failing disk is handed off. A replica that is about to leave takes back a pledge that is not synced, which nobody has been shown. It names the two voters only after that sync, so no disk can name them on a pledge that was taken back. We argued this, and did not model it. A disk that hangs on a read was not tried.

**Test.** `TestANodeWhoseDiskHangsJustBeforeARetirementHandsItsShardsOver` and `TestANodeThatFailsBeforeARetirementHandsItsShardsOver`.

**Cost.** A retirement can take one more sync.
