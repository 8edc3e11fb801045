# For `make test-alerts`. Each rule must fire for the node that is in trouble, and stay quiet for the one that is well.
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'up{job="quillmesh",instance="well"}', values: '1x20'}
      - {series: 'up{job="quillmesh",instance="troubled"}', values: '0x20'}
    alert_rule_test:
      - {alertname: QuillmeshNodeDown, eval_time: 30s}
      - alertname: QuillmeshNodeDown
        eval_time: 15m
        exp_alerts:
          - exp_labels: {instance: troubled, severity: critical, job: quillmesh}
            exp_annotations:
              summary: Prometheus cannot reach this node. Start it. Until then, one more fault may stop writes.
  - interval: 1m
    input_series:
      - {series: 'quillmesh_ready{instance="well"}', values: '1x20'}
      - {series: 'quillmesh_ready{instance="troubled"}', values: '0x20'}
    alert_rule_test:
      - {alertname: QuillmeshNotReady, eval_time: 30s}
      - alertname: QuillmeshNotReady
        eval_time: 15m
        exp_alerts:
          - exp_labels: {instance: troubled, severity: critical}
            exp_annotations:
              summary: This node cannot answer. quillmesh status says what it is waiting for.
  - interval: 1m
    input_series:
      - {series: 'quillmesh_replicas{state="waiting",instance="well"}', values: '0x20'}
      - {series: 'quillmesh_replicas{state="waiting",instance="troubled"}', values: '3x20'}
    alert_rule_test:
      - {alertname: QuillmeshCannotAcknowledge, eval_time: 30s}
      - alertname: QuillmeshCannotAcknowledge
        eval_time: 15m
        exp_alerts:
          - exp_labels: {instance: troubled, severity: critical, state: waiting}
            exp_annotations:
              summary: Some of this node's shards cannot acknowledge edits. quillmesh status says what they are waiting for.
  - interval: 1m
    input_series:
      - {series: 'quillmesh_peer_up{peer="northmoor/n1",instance="well"}', values: '1x20'}
      - {series: 'quillmesh_peer_up{peer="northmoor/n1",instance="troubled"}', values: '0x20'}
    alert_rule_test:
      - {alertname: QuillmeshPeerDown, eval_time: 30s}
      - alertname: QuillmeshPeerDown
        eval_time: 15m
        exp_alerts:
          - exp_labels: {instance: troubled, severity: warning, peer: northmoor/n1}
            exp_annotations:
              summary: Another node does not answer this one. Check that node and the link. One more fault may stop writes.
  - interval: 1m
    input_series:
      - {series: 'quillmesh_peer_relayed{peer="northmoor/n1",instance="well"}', values: '0x20'}
      - {series: 'quillmesh_peer_relayed{peer="northmoor/n1",instance="troubled"}', values: '1x20'}
    alert_rule_test:
      - {alertname: QuillmeshLinkDown, eval_time: 30s}
      - alertname: QuillmeshLinkDown
        eval_time: 15m
        exp_alerts:
          - exp_labels: {instance: troubled, severity: warning, peer: northmoor/n1}
            exp_annotations:
              summary: Another node is reached only through a third. Check the link between the two.
  - interval: 1m
    input_series:
      - {series: 'quillmesh_replicas{state="backfilling",instance="well"}', values: '0x20'}
      - {series: 'quillmesh_replicas{state="backfilling",instance="troubled"}', values: '3x20'}
      - {series: 'quillmesh_audit_log_incomplete{instance="well"}', values: '0x20'}
      - {series: 'quillmesh_audit_log_incomplete{instance="fetching"}', values: '1x20'}
    alert_rule_test:
      - {alertname: QuillmeshCopyIncomplete, eval_time: 30s}
      - alertname: QuillmeshCopyIncomplete
        eval_time: 15m
        exp_alerts:
          - exp_labels: {instance: fetching, severity: warning}
            exp_annotations:
              summary: This node does not yet hold a full copy. Restart no other site until it does.
          - exp_labels: {instance: troubled, severity: warning, state: backfilling}
            exp_annotations:
              summary: This node does not yet hold a full copy. Restart no other site until it does.
  - interval: 1m
    input_series:
      - {series: 'quillmesh_staleness_seconds{instance="well"}', values: '0.3x20'}
      - {series: 'quillmesh_staleness_seconds{instance="troubled"}', values: '1.5x20'}
    alert_rule_test:
      - {alertname: QuillmeshStale, eval_time: 30s}
      - alertname: QuillmeshStale
        eval_time: 15m
        exp_alerts:
          - exp_labels: {instance: troubled, severity: warning}
            exp_annotations:
              summary: This node's readers are told that the text is stale. Check its links and its load.
  - interval: 1m
    input_series:
      - {series: 'quillmesh_log_sync_seconds_bucket{le="0.01",instance="well"}', values: '0+999x20'}
      - {series: 'quillmesh_log_sync_seconds_bucket{le="0.01",instance="troubled"}', values: '0+950x20'}
      - {series: 'quillmesh_log_sync_seconds_bucket{le="0.02",instance="well"}', values: '0+1000x20'}
      - {series: 'quillmesh_log_sync_seconds_bucket{le="0.02",instance="troubled"}', values: '0+1000x20'}
      - {series: 'quillmesh_log_sync_seconds_bucket{le="+Inf",instance="well"}', values: '0+1000x20'}
      - {series: 'quillmesh_log_sync_seconds_bucket{le="+Inf",instance="troubled"}', values: '0+1000x20'}
    alert_rule_test:
      - {alertname: QuillmeshSlowDisk, eval_time: 30s}
      - alertname: QuillmeshSlowDisk
        eval_time: 15m
        exp_alerts:
          - exp_labels: {instance: troubled, severity: warning}
            exp_annotations:
              summary: This node's disk is slowing acknowledgements. Check the disk, and what else uses it.
  - interval: 1m
    input_series:
      - {series: 'quillmesh_loop_turn_seconds_bucket{le="0.02",instance="well"}', values: '0+999x20'}
      - {series: 'quillmesh_loop_turn_seconds_bucket{le="0.02",instance="troubled"}', values: '0+950x20'}
      - {series: 'quillmesh_loop_turn_seconds_bucket{le="0.1",instance="well"}', values: '0+1000x20'}
      - {series: 'quillmesh_loop_turn_seconds_bucket{le="0.1",instance="troubled"}', values: '0+1000x20'}
      - {series: 'quillmesh_loop_turn_seconds_bucket{le="+Inf",instance="well"}', values: '0+1000x20'}
      - {series: 'quillmesh_loop_turn_seconds_bucket{le="+Inf",instance="troubled"}', values: '0+1000x20'}
    alert_rule_test:
      - {alertname: QuillmeshLoopOverloaded, eval_time: 30s}
      - alertname: QuillmeshLoopOverloaded
        eval_time: 15m
        exp_alerts:
          - exp_labels: {instance: troubled, severity: warning}
            exp_annotations:
              summary: This node's loop is overloaded, and shards wait for it. Give it more cores, or add a node to the site.
  - interval: 1m
    input_series:
      - {series: 'quillmesh_http_refusals_total{code="overloaded",instance="well"}', values: '0x5 40x14'}
      - {series: 'quillmesh_http_refusals_total{code="overloaded",instance="troubled"}', values: '0+10x20'}
    alert_rule_test:
      - {alertname: QuillmeshSheddingLoad, eval_time: 30s}
      - alertname: QuillmeshSheddingLoad
        eval_time: 15m
        exp_alerts:
          - exp_labels: {instance: troubled, severity: warning, code: overloaded}
            exp_annotations:
              summary: This node keeps refusing requests as overloaded. Find the client that floods it, or add a node to the site.
  - interval: 1m
    input_series:
      - {series: 'quillmesh_pool_spent_tokens{instance="well"}', values: '800x20'}
      - {series: 'quillmesh_pool_spent_tokens{instance="troubled"}', values: '800x20'}
      - {series: 'quillmesh_pool_held_tokens{instance="well"}', values: '50x20'}
      - {series: 'quillmesh_pool_held_tokens{instance="troubled"}', values: '150x20'}
      - {series: 'quillmesh_pool_limit_tokens{instance="well"}', values: '1000x20'}
      - {series: 'quillmesh_pool_limit_tokens{instance="troubled"}', values: '1000x20'}
    alert_rule_test:
      - {alertname: QuillmeshPoolNearlySpent, eval_time: 30s}
      - alertname: QuillmeshPoolNearlySpent
        eval_time: 15m
        exp_alerts:
          - exp_labels: {instance: troubled, severity: warning}
            exp_annotations:
              summary: Over nine tenths of today's pool is spent or held. See quillmesh pool and quillmesh holds, or raise it with quillmesh limit.
  # The looping agent would empty the pool in four minutes. The other spends half of it in a working day.
  - interval: 15s
    input_series:
      - {series: 'quillmesh_pool_agent_spent_tokens{agent="looping",instance="troubled"}', values: '0+900000x16'}
      - {series: 'quillmesh_pool_agent_spent_tokens{agent="busy",instance="troubled"}', values: '0+4000x16'}
      - {series: 'quillmesh_pool_agent_spent_tokens{instance="troubled"}', values: '0+900000x16'}
      - {series: 'quillmesh_pool_limit_tokens{instance="troubled"}', values: '15000000x16'}
    alert_rule_test:
      - alertname: QuillmeshAgentSpendingFast
        eval_time: 2m
        exp_alerts:
          - exp_labels: {instance: troubled, severity: critical, agent: looping}
            exp_annotations:
              summary: At this rate looping would spend a whole day's pool within an hour. Pause it with quillmesh cap agent:looping 0.
  - interval: 1m
    input_series:
      - {series: 'quillmesh_http_refusals_total{code="no_headroom",instance="well"}', values: '7x20'}
      - {series: 'quillmesh_http_refusals_total{code="no_headroom",instance="troubled"}', values: '0+10x20'}
    alert_rule_test:
      - {alertname: QuillmeshNoHeadroom, eval_time: 30s}
      - alertname: QuillmeshNoHeadroom
        eval_time: 15m
        exp_alerts:
          - exp_labels: {instance: troubled, severity: warning, code: no_headroom}
            exp_annotations:
              summary: Agents keep being refused for lack of tokens. See quillmesh pool, quillmesh cap, and the budgets of their documents.
  - interval: 1m
    input_series:
      - {series: 'quillmesh_disk_free_bytes{instance="well"}', values: '500x20'}
      - {series: 'quillmesh_disk_free_bytes{instance="troubled"}', values: '300x20'}
      - {series: 'quillmesh_disk_reserve_bytes{instance="well"}', values: '100x20'}
      - {series: 'quillmesh_disk_reserve_bytes{instance="troubled"}', values: '100x20'}
    alert_rule_test:
      - {alertname: QuillmeshDiskFilling, eval_time: 30s}
      - alertname: QuillmeshDiskFilling
        eval_time: 15m
        exp_alerts:
          - exp_labels: {instance: troubled, severity: critical}
            exp_annotations:
              summary: This node will soon refuse edits for lack of room. Give it a larger disk.
  - interval: 1m
    input_series:
      - {series: 'quillmesh_memory_used_bytes{share="documents",instance="well"}', values: '50x20'}
      - {series: 'quillmesh_memory_used_bytes{share="documents",instance="troubled"}', values: '95x20'}
      - {series: 'quillmesh_memory_limit_bytes{share="documents",instance="well"}', values: '100x20'}
      - {series: 'quillmesh_memory_limit_bytes{share="documents",instance="troubled"}', values: '100x20'}
    alert_rule_test:
      - {alertname: QuillmeshMemoryShort, eval_time: 30s}
      - alertname: QuillmeshMemoryShort
        eval_time: 15m
        exp_alerts:
          - exp_labels: {instance: troubled, severity: warning, share: documents}
            exp_annotations:
              summary: Texts are being loaded again and again. Raise --memory at every node.
  - interval: 1m
    input_series:
      - {series: 'quillmesh_scrub_seconds{instance="well"}', values: '2x20'}
      - {series: 'quillmesh_scrub_seconds{instance="troubled"}', values: '0+60x20'}
    alert_rule_test:
      - {alertname: QuillmeshErasureLate, eval_time: 30s}
      - alertname: QuillmeshErasureLate
        eval_time: 15m
        exp_alerts:
          - exp_labels: {instance: troubled, severity: critical}
            exp_annotations:
              summary: Erased text is still in this node's files. Look for a slow backup of its disk, and for errors in its log.
  - interval: 1m
    input_series:
      - {series: 'quillmesh_overdue_damaged_stores{instance="well"}', values: '0x20'}
      - {series: 'quillmesh_overdue_damaged_stores{instance="troubled"}', values: '1x20'}
    alert_rule_test:
      - {alertname: QuillmeshDamagedStoreKept, eval_time: 30s}
      - alertname: QuillmeshDamagedStoreKept
        eval_time: 15m
        exp_alerts:
          - exp_labels: {instance: troubled, severity: critical}
            exp_annotations:
              summary: A damaged store may still hold erased text. Run quillmesh status at this node, which names its folder.
  - interval: 1m
    input_series:
      - {series: 'quillmesh_certificate_expiry_timestamp_seconds{instance="well"}', values: '2700000x20'}
      - {series: 'quillmesh_certificate_expiry_timestamp_seconds{instance="troubled"}', values: '2500000x20'}
    alert_rule_test:
      - {alertname: QuillmeshCertificateExpiring, eval_time: 30s}
      - alertname: QuillmeshCertificateExpiring
        eval_time: 15m
        exp_alerts:
          - exp_labels: {instance: troubled, severity: warning}
            exp_annotations:
              summary: A certificate of this node expires within 30 days. Renew it with quillmesh init --renew, or replace the public one.
  - interval: 1s
    input_series:
      - {series: 'quillmesh_writes_waiting_shards{instance="well",waits_for="northmoor/n1"}', values: '_ 3 stale'}
      - {series: 'quillmesh_writes_waiting_shards{instance="troubled",waits_for="northmoor/n1",paid_edits_stopped="true",override_risk="none"}', values: '21x120'}
    alert_rule_test:
      - alertname: QuillmeshWritesWait
        eval_time: 1m
        exp_alerts:
          - exp_labels: {instance: troubled, severity: critical, waits_for: northmoor/n1, paid_edits_stopped: "true", override_risk: none}
            exp_annotations:
              summary: >-
                Writes wait in 21 of this node's shards, for northmoor/n1. Paid edits have stopped in every shard.
                The risk of an override in these shards is: none. Read quillmesh status before you override.
  - interval: 1m
    input_series:
      - {series: 'quillmesh_backup_age_seconds{instance="well",site="a"}', values: '2x90'}
      - {series: 'quillmesh_backup_age_seconds{instance="troubled",site="b"}', values: '2+60x90'}
      - {series: 'quillmesh_backup_age_seconds{instance="later",site="c"}', values: '2x20 62+60x70'}
      - {series: 'quillmesh_backup_expiry_failing{instance="well"}', values: '1 0x90'}
      - {series: 'quillmesh_backup_expiry_failing{instance="troubled"}', values: '1x90'}
    alert_rule_test:
      - {alertname: QuillmeshBackupOld, eval_time: 2m}
      - alertname: QuillmeshBackupOld
        eval_time: 15m
        exp_alerts:
          - exp_labels: {instance: troubled, site: b, severity: warning}
            exp_annotations:
              summary: The store cannot restore this node's latest changes. It may be shipping new bases after a crash or a move. Otherwise its log says why.
      - {alertname: QuillmeshBackupOldAtTwoSites, eval_time: 15m}
      - alertname: QuillmeshBackupOldAtTwoSites
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: Fewer than two sites have a current backup, so a loss of all sites could lose recent edits. Run quillmesh backups verify, and read the nodes' logs.
      - alertname: QuillmeshBackupsDoNotExpire
        eval_time: 70m
        exp_alerts:
          - exp_labels: {instance: troubled, severity: warning}
            exp_annotations:
              summary: Expired backups, which may hold erased text, cannot be deleted. This node's log says why.
  - interval: 1m
    input_series:
      - {series: 'quillmesh_backup_age_seconds{instance="down",site="a"}', values: '2x5 stale'}
      - {series: 'quillmesh_backup_age_seconds{instance="renewed",site="b"}', values: '2x20 stale'}
      - {series: 'quillmesh_backup_age_seconds{instance="well",site="c"}', values: '2x40'}
      - {series: 'up{instance="down"}', values: '1x5 0x35'}
      - {series: 'up{instance="renewed"}', values: '1x40'}
      - {series: 'up{instance="well"}', values: '1x40'}
    alert_rule_test:
      - {alertname: QuillmeshBackupsStopped, eval_time: 15m}
      - {alertname: QuillmeshBackupOldAtTwoSites, eval_time: 15m}
      - alertname: QuillmeshBackupsStopped
        eval_time: 30m
        exp_alerts:
          - exp_labels: {instance: renewed, site: b, severity: critical}
            exp_annotations:
              summary: This node runs, but no longer ships backups. See whether its cluster file still has [backup].
      - alertname: QuillmeshBackupOldAtTwoSites
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: Fewer than two sites have a current backup, so a loss of all sites could lose recent edits. Run quillmesh backups verify, and read the nodes' logs.
