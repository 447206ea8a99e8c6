# Prometheus alert rules for `kestrel bridge mllp --metrics`, scraped as job "kestrel-hl7".
groups:
  - name: kestrel-hl7
    rules:
      - alert: KestrelHL7GivenUp
        expr: kestrel_hl7_given_up > 0
        labels: {severity: page}
        annotations:
          summary: "The listener of {{ $labels.instance }} will not take a message, and has not got it. Later messages wait behind it."
          action: Settle each message in the given-up folder beside the cursor, and move it away.
      - alert: KestrelHL7Waiting
        expr: kestrel_hl7_waiting > 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "The listener of {{ $labels.instance }} is failing a message. That patient's later ones wait behind it, or with --order log all do."
          action: Read the listener's log. The bridge goes on trying. To go on without the message, settle it, and move it out of the waiting folder beside the cursor.
      - alert: KestrelHL7Stalled
        expr: kestrel_hl7_lag_entries > 0 and changes(kestrel_hl7_next_position[1m]) == 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} is delivering nothing."
          action: Check that the listener is up, and read the bridge's log.
      - alert: KestrelHL7OutOfTouch
        expr: kestrel_hl7_out_of_touch_seconds > 60
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} cannot reach the log, so new orders may not reach its listener."
          action: Read the bridge's log. Check its certificate and its network, and run kestrel status.
      - alert: KestrelHL7NotSettling
        expr: rate(kestrel_hl7_answers_total{status="AR"}[1m]) > 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} is asking senders to send their messages again."
          action: Run kestrel status, and read the bridge's log. A sender may be repeating a batch that has a refused message, or a mark that is too old.
      - alert: KestrelHL7MergeRefused
        expr: increase(kestrel_hl7_merges_refused_total[1h]) > 0
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} has refused a merge or an undo, so a patient's chart may lack orders, or have another's."
          action: Find it in the sender's queue of errors, and settle it as docs/use/hl7.md says.
      - alert: KestrelHL7Down
        expr: up{job="kestrel-hl7"} == 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} has stopped."
          action: Read the end of its log, and start it again.
