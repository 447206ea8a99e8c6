# Prometheus alert rules for `kestrel audit --follow --keep-watching --metrics`, scraped as job "kestrel-audit".
groups:
  - name: kestrel-audit
    rules:
      - alert: KestrelAuditFork
        expr: kestrel_audit_fork == 1
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} has seen two committed histories."
          action: Call the consortium's operators, and give them the proof from the alarms folder. See docs/operate/audit.md.
      - alert: KestrelAuditBlocksGivenUp
        expr: kestrel_audit_given_up_branches > min_over_time(kestrel_audit_given_up_branches[1d])
        labels: {severity: page}
        annotations:
          summary: "A recovery has given up blocks that {{ $labels.instance }} saw committed."
          action: Ask the operators for the recovery's lists of orphans, and read the new alarm in the alarms folder.
      - alert: KestrelAuditUndecided
        expr: time() - kestrel_audit_checked_timestamp_seconds > 120
        for: 3m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} cannot show that the log has one history."
          action: Read its output. If most acceptors are silent, check the cluster and the auditor's certificate. If headers are missing, name the archive as a source.
      - alert: KestrelAuditNodeUnseen
        expr: kestrel_audit_node_answers == 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} does not see what the node at {{ $labels.address }} shows its readers."
          action: Ask that hospital to start the node, or to let the auditor reach its client address.
      - alert: KestrelAuditCopyIncomplete
        expr: kestrel_audit_missing_blocks > 0 and delta(kestrel_audit_missing_blocks[30m]) >= 0
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} lacks headers that no node gives."
          action: Name the archive as a source.
      - alert: KestrelAuditDown
        expr: up{job="kestrel-audit"} == 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} has stopped."
          action: Read the end of its output. Exit code 3 is a fork.
