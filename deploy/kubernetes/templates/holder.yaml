# The parent of a node's mounts, which die with it. So it has no limits and no probe, and an upgrade leaves it running.
apiVersion: apps/v1
kind: DaemonSet
metadata:
  name: {{ .Release.Name }}-holder
spec:
  selector:
    matchLabels: {{- include "parvol.labels" (list . "holder") | nindent 6 }}
  updateStrategy:
    type: OnDelete
  template:
    metadata:
      labels: {{- include "parvol.labels" (list . "holder") | nindent 8 }}
    spec:
      {{- include "parvol.nodePod" . | nindent 6 }}
      hostPID: true
      containers:
        - name: holder
          {{- include "parvol.image" . | nindent 10 }}
          command: [parvol-csi, holder]
          securityContext: {privileged: true}
          volumeMounts:
            {{- include "parvol.nodeMounts" . | nindent 12 }}
            - {name: machine-id, mountPath: /etc/machine-id, readOnly: true}
