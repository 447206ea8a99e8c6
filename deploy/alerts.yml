# Prometheus alert rules for a hospital's Kestrel nodes, scraped as job "kestrel".
# KestrelAwaitsVouch comes from the candidate alone, and the last three from the leader, so scrape every acceptor to be sure of them.
groups:
  - name: kestrel
    rules:
      - alert: KestrelFork
        expr: kestrel_fork == 1
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} has proof of a fork, and has halted."
          action: Erase nothing. Follow "A fork" in the runbook.
      - alert: KestrelLiar
        expr: kestrel_convicted_keys > 0
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} has proof that a member lied."
          action: Run kestrel status, and replace and revoke the member that it names.
      - alert: KestrelNoLeader
        expr: kestrel_has_leader == 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} hears no leader: it is cut off, or the quorum is lost."
          action: Run kestrel status. Follow "A lost quorum" in the runbook.
      - alert: KestrelAwaitsVouch
        expr: max by (nodes, claim_more) (kestrel_awaits_vouch) == 1
        for: 15s
        labels: {severity: page}
        annotations:
          summary: "Most acceptors have restarted, and the log waits for the rest, or for a vouch."
          action: >-
            Start every acceptor and matchmaker that is down.
            {{ if $labels.claim_more }}Do not vouch: a disk seems to have been restored, since {{ $labels.claim_more }} knows of more entries. Run kestrel status.
            {{- else }}If no more can be started, and none of these disks can have been restored: kestrel vouch {{ $labels.nodes }}{{ end }}
      - alert: KestrelNodeDown
        expr: up{job="kestrel"} == 0
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is stopped, or its disk has failed."
          action: Read its log. Follow "A full disk" or "A lost disk" in the runbook.
      - alert: KestrelNotHealthy
        expr: kestrel_healthy == 0 and kestrel_has_leader == 1
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: A seat or a copy has been missing for 15 minutes.
          action: Run kestrel status, which says what to do.
      - alert: KestrelNodeProblem
        expr: kestrel_problems > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has a problem with its disk, archive or certificate."
          action: Run kestrel status, or read the node's log.
      - alert: KestrelSlowAppends
        expr: histogram_quantile(0.99, sum by (instance, le) (rate(kestrel_append_wait_seconds_bucket[5m]))) > 0.25
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "One append in a hundred at {{ $labels.instance }} waits over 250 ms."
          action: Look at kestrel_disk_backlog_bytes and kestrel_acceptor_lag_blocks for a slow disk or link.
      - alert: KestrelHospitalUnserved
        expr: min by (member_hospital, probe) (kestrel_probe_failing{probe!="feed"} and kestrel_probes_total > 0) == 1
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "The {{ $labels.probe }} probe fails at every node of {{ $labels.member_hospital }} that answers."
          action: Run kestrel status. If the log is healthy, those nodes' logs say why the probe failed.
      - alert: KestrelHospitalHasNoNode
        expr: max by (member_hospital) (up{job="kestrel", member_hospital!=""}) == 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "No node of {{ $labels.member_hospital }} answers."
          action: Start one. Until then that hospital's JSON callers cannot append.
      - alert: KestrelProbeFailing
        expr: kestrel_probe_failing == 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "The {{ $labels.probe }} probe of {{ $labels.instance }} fails. For the feed, that is a lag of over 10 s."
          action: That node's log says why. Run kestrel status --node with its name.
      - alert: KestrelLagging
        expr: kestrel_lag_blocks > 2000
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is {{ $value }} blocks behind."
          action: Check its disk and its link.
      - alert: KestrelDiskFilling
        expr: kestrel_disk_free_bytes / kestrel_disk_size_bytes < 0.1 or predict_linear(kestrel_disk_free_bytes[1h], 6 * 3600) < 0
        for: 15m
        labels: {severity: page}
        annotations:
          summary: "The disk of {{ $labels.instance }} is nearly full, or will be full within six hours."
          action: Follow "A full disk" in the runbook.
      - alert: KestrelCertificateExpiring
        expr: kestrel_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: ticket}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within 30 days."
          action: Follow "Renew a certificate" in the deployment guide.
      - alert: KestrelNoFailureTolerated
        expr: kestrel_failures_tolerated == 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: One more failure may stop the log.
          action: Run kestrel status. Start or replace the members that are down.
      - alert: KestrelFewCopies
        expr: kestrel_copies <= floor(kestrel_acceptors / 2)
        for: 5m
        labels: {severity: page}
        annotations:
          summary: Fewer than a majority of acceptors hold the whole history.
          action: Switch off and erase nothing until the copies are whole.
      - alert: KestrelRoundsChurning
        expr: changes(kestrel_round[15m]) > 10 and kestrel_leading == 1
        labels: {severity: ticket}
        annotations:
          summary: More than ten rounds were opened in 15 minutes.
          action: Look for a member that keeps restarting, or a link that keeps failing.
      - alert: KestrelAnchorOverdue
        expr: kestrel_unanchored_charters >= 100 and kestrel_leading == 1
        labels: {severity: ticket}
        annotations:
          summary: A hundred charters have no anchor, so receipts are large.
          action: Check the registrar's timer. See "Anchors" in the runbook.
