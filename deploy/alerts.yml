# Prometheus alert rules for a Quillmesh cluster, whose nodes are scraped as the job "quillmesh". See docs/operations.md#what-to-watch.
groups:
  # It fires within 5 s if the nodes are scraped every second.
  - name: quillmesh-writes
    interval: 1s
    rules:
      - alert: QuillmeshWritesWait
        expr: quillmesh_writes_waiting_shards > 0
        for: 1s
        labels: {severity: critical}
        annotations:
          summary: >-
            Writes wait in {{ $value }} of this node's shards{{ with $labels.waits_for }}, for {{ . }}{{ end }}.
            {{ if eq $labels.paid_edits_stopped "true" }}Paid edits have stopped in every shard. {{ end -}}
            The risk of an override in these shards is: {{ $labels.override_risk }}. Read quillmesh status before you override.
  - name: quillmesh
    rules:
      - alert: QuillmeshNodeDown
        expr: up{job="quillmesh"} == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Prometheus cannot reach this node. Start it. Until then, one more fault may stop writes.
      - alert: QuillmeshNotReady
        expr: quillmesh_ready == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: This node cannot answer. quillmesh status says what it is waiting for.
      - alert: QuillmeshCannotAcknowledge
        expr: quillmesh_replicas{state="waiting"} > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Some of this node's shards cannot acknowledge edits. quillmesh status says what they are waiting for.
      - alert: QuillmeshPeerDown
        expr: quillmesh_peer_up == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: Another node does not answer this one. Check that node and the link. One more fault may stop writes.
      - alert: QuillmeshLinkDown
        expr: quillmesh_peer_relayed == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: Another node is reached only through a third. Check the link between the two.
      - alert: QuillmeshCopyIncomplete
        expr: quillmesh_replicas{state="backfilling"} > 0 or quillmesh_audit_log_incomplete == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: This node does not yet hold a full copy. Restart no other site until it does.
      - alert: QuillmeshStale
        expr: quillmesh_staleness_seconds > 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: This node's readers are told that the text is stale. Check its links and its load.
      - alert: QuillmeshSlowDisk
        expr: histogram_quantile(0.99, rate(quillmesh_log_sync_seconds_bucket[5m])) > 0.01
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: This node's disk is slowing acknowledgements. Check the disk, and what else uses it.
      - alert: QuillmeshLoopOverloaded
        expr: histogram_quantile(0.99, rate(quillmesh_loop_turn_seconds_bucket[5m])) > 0.02
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: This node's loop is overloaded, and shards wait for it. Give it more cores, or add a node to the site.
      - alert: QuillmeshSheddingLoad
        expr: rate(quillmesh_http_refusals_total{code="overloaded"}[2m]) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: This node keeps refusing requests as overloaded. Find the client that floods it, or add a node to the site.
      - alert: QuillmeshPoolNearlySpent
        expr: quillmesh_pool_spent_tokens + quillmesh_pool_held_tokens > 0.9 * quillmesh_pool_limit_tokens
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: Over nine tenths of today's pool is spent or held. See quillmesh pool and quillmesh holds, or raise it with quillmesh limit.
      # Prometheus gets this metric only as a reader of every document, with no wall against it.
      - alert: QuillmeshAgentSpendingFast
        expr: deriv(quillmesh_pool_agent_spent_tokens{agent!=""}[1m]) * 3600 > ignoring (agent) group_left quillmesh_pool_limit_tokens
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: At this rate {{ $labels.agent }} would spend a whole day's pool within an hour. Pause it with quillmesh cap agent:{{ $labels.agent }} 0.
      - alert: QuillmeshNoHeadroom
        expr: rate(quillmesh_http_refusals_total{code="no_headroom"}[2m]) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Agents keep being refused for lack of tokens. See quillmesh pool, quillmesh cap, and the budgets of their documents.
      - alert: QuillmeshDiskFilling
        expr: quillmesh_disk_free_bytes < 4 * quillmesh_disk_reserve_bytes
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: This node will soon refuse edits for lack of room. Give it a larger disk.
      - alert: QuillmeshMemoryShort
        expr: quillmesh_memory_used_bytes{share="documents"} > 0.9 * quillmesh_memory_limit_bytes
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Texts are being loaded again and again. Raise --memory at every node.
      - alert: QuillmeshErasureLate
        expr: quillmesh_scrub_seconds > 120
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Erased text is still in this node's files. Look for a slow backup of its disk, and for errors in its log.
      - alert: QuillmeshDamagedStoreKept
        expr: quillmesh_overdue_damaged_stores > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: A damaged store may still hold erased text. Run quillmesh status at this node, which names its folder.
      - alert: QuillmeshBackupOld
        expr: quillmesh_backup_age_seconds > 60
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: The store cannot restore this node's latest changes. It may be shipping new bases after a crash or a move. Otherwise its log says why.
      - alert: QuillmeshBackupOldAtTwoSites
        expr: (count(max by (site) (quillmesh_backup_age_seconds) <= 60) or vector(0)) < 2 and on () count(quillmesh_backup_age_seconds)
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: Fewer than two sites have a current backup, so a loss of all sites could lose recent edits. Run quillmesh backups verify, and read the nodes' logs.
      - alert: QuillmeshBackupsStopped
        expr: (max_over_time(quillmesh_backup_age_seconds[7d]) unless on (instance) quillmesh_backup_age_seconds) and on (instance) up == 1
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: This node runs, but no longer ships backups. See whether its cluster file still has [backup].
      - alert: QuillmeshBackupsDoNotExpire
        expr: quillmesh_backup_expiry_failing > 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: Expired backups, which may hold erased text, cannot be deleted. This node's log says why.
      - alert: QuillmeshCertificateExpiring
        expr: quillmesh_certificate_expiry_timestamp_seconds - time() < 30 * 24 * 3600
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: A certificate of this node expires within 30 days. Renew it with quillmesh init --renew, or replace the public one.
