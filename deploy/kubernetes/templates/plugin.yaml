{{- $kubelet := .Values.node.kubeletDirectory }}
apiVersion: apps/v1
kind: DaemonSet
metadata:
  name: {{ .Release.Name }}-plugin
spec:
  selector:
    matchLabels: {{- include "parvol.labels" (list . "plugin") | nindent 6 }}
  template:
    metadata:
      labels: {{- include "parvol.labels" (list . "plugin") | nindent 8 }}
      annotations:
        parvol.csi/managers: {{ join "," .Values.managers | quote }}
    spec:
      {{- include "parvol.nodePod" . | nindent 6 }}
        - {name: socket, hostPath: {path: {{ printf "%s/plugins/parvol.csi" $kubelet | quote }}, type: DirectoryOrCreate}}
        - {name: registry, hostPath: {path: {{ printf "%s/plugins_registry" $kubelet | quote }}, type: Directory}}
      terminationGracePeriodSeconds: 5
      containers:
        - name: driver
          {{- include "parvol.image" . | nindent 10 }}
          command: [parvol-csi, node, --socket=/csi/csi.sock, --config=/etc/parvol/client.toml, --name=$(NODE)]
          env:
            - {name: NODE, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
          securityContext: {privileged: true}
          terminationMessagePolicy: FallbackToLogsOnError
          volumeMounts:
            {{- include "parvol.nodeMounts" . | nindent 12 }}
            - {name: socket, mountPath: /csi}
        - name: registrar
          {{- include "parvol.image" . | nindent 10 }}
          command:
            - csi-node-driver-registrar
            - --csi-address=/csi/csi.sock
            - --kubelet-registration-path={{ $kubelet }}/plugins/parvol.csi/csi.sock
          volumeMounts:
            - {name: socket, mountPath: /csi}
            - {name: registry, mountPath: /registration}
