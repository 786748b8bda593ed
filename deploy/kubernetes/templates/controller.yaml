{{- $sidecars := dict "provisioner" (list "--default-fstype=ext4" "--retry-interval-max=30s") "resizer" (list "--handle-volume-inuse-error=false") }}
{{- if .Capabilities.APIVersions.Has "snapshot.storage.k8s.io/v1" }}
{{- $_ := set $sidecars "snapshotter" (list "--retry-interval-max=30s") }}
{{- end }}
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ .Release.Name }}-controller
spec:
  replicas: {{ .Values.controller.replicas }}
  selector:
    matchLabels: {{- include "parvol.labels" (list . "controller") | nindent 6 }}
  template:
    metadata:
      labels: {{- include "parvol.labels" (list . "controller") | nindent 8 }}
      annotations:
        parvol.csi/managers: {{ join "," .Values.managers | quote }}
    spec:
      serviceAccountName: {{ .Release.Name }}-controller
      priorityClassName: system-cluster-critical
      imagePullSecrets: {{ toJson .Values.image.pullSecrets }}
      nodeSelector: {{ toJson .Values.controller.nodeSelector }}
      tolerations: {{ toJson .Values.controller.tolerations }}
      topologySpreadConstraints:
        - topologyKey: kubernetes.io/hostname
          maxSkew: 1
          whenUnsatisfiable: DoNotSchedule
          nodeTaintsPolicy: Honor
          matchLabelKeys: [pod-template-hash]
          labelSelector:
            matchLabels: {{- include "parvol.labels" (list . "controller") | nindent 14 }}
      terminationGracePeriodSeconds: 5
      containers:
        - name: driver
          {{- include "parvol.image" . | nindent 10 }}
          command: [parvol-csi, controller, --socket=/csi/csi.sock, --config=/etc/parvol/client.toml]
          {{- if not .Values.controller.deletePods }}
          args: [--keep-pods]
          {{- end }}
          # A clone needs io_uring, which runtimes' default profiles forbid.
          securityContext: {seccompProfile: {type: Unconfined}, allowPrivilegeEscalation: false, capabilities: {drop: [ALL]}}
          terminationMessagePolicy: FallbackToLogsOnError
          volumeMounts:
            - {name: socket, mountPath: /csi}
            - {name: config, mountPath: /etc/parvol, readOnly: true}
            {{- if .Values.tls.enabled }}
            - {name: credential, mountPath: /etc/parvol-tls, readOnly: true}
            {{- end }}
        {{- range $name, $options := $sidecars }}
        - name: {{ $name }}
          {{- include "parvol.image" $ | nindent 10 }}
          command: [csi-{{ $name }}, --csi-address=/csi/csi.sock, --leader-election, --timeout=30s]
          args: {{ toJson $options }}
          securityContext: {allowPrivilegeEscalation: false, capabilities: {drop: [ALL]}}
          volumeMounts:
            - {name: socket, mountPath: /csi}
        {{- end }}
      volumes:
        - {name: socket, emptyDir: {}}
        - {name: config, configMap: {name: {{ .Release.Name }}}}
        {{- if .Values.tls.enabled }}
        - {name: credential, secret: {secretName: {{ .Values.tls.adminSecret }}, defaultMode: 256}}  # 0400
        {{- end }}
