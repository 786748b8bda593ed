{{- define "parvol.image" -}}
image: {{ printf "%s:%s" .Values.image.repository (default .Chart.AppVersion .Values.image.tag) | quote }}
imagePullPolicy: {{ .Values.image.pullPolicy }}
{{- end }}

{{/* Takes the chart's context and the name of the part. */}}
{{- define "parvol.labels" -}}
app.kubernetes.io/name: parvol
app.kubernetes.io/instance: {{ (index . 0).Release.Name }}
app.kubernetes.io/component: {{ index . 1 }}
{{- end }}

{{/* What the pods of the plugin and the holder have in common. Neither has any right in Kubernetes. */}}
{{- define "parvol.nodePod" -}}
automountServiceAccountToken: false
hostNetwork: true
priorityClassName: system-node-critical
imagePullSecrets: {{ toJson .Values.image.pullSecrets }}
nodeSelector: {{ toJson .Values.node.nodeSelector }}
tolerations:
  - operator: Exists
volumes:
  - {name: config, configMap: {name: {{ .Release.Name }}}}
  {{- if .Values.tls.enabled }}
  - {name: credential, hostPath: {path: {{ .Values.tls.hostDirectory | quote }}, type: Directory}}
  {{- end }}
  - {name: kubelet, hostPath: {path: {{ .Values.node.kubeletDirectory | quote }}, type: Directory}}
  - {name: runtime, hostPath: {path: /run/parvol-csi, type: DirectoryOrCreate}}
  - {name: program, hostPath: {path: /var/lib/parvol-csi, type: DirectoryOrCreate}}
  - {name: machine-id, hostPath: {path: /etc/machine-id, type: File}}
  - {name: cgroups, hostPath: {path: /sys/fs/cgroup}}
  - {name: dev, hostPath: {path: /dev}}
{{- end }}

{{- define "parvol.nodeMounts" -}}
- {name: config, mountPath: /etc/parvol, readOnly: true}
{{- if .Values.tls.enabled }}
- {name: credential, mountPath: /etc/parvol-tls, readOnly: true}
{{- end }}
- {name: kubelet, mountPath: {{ .Values.node.kubeletDirectory | quote }}, mountPropagation: Bidirectional}
- {name: runtime, mountPath: /run/parvol-csi}
- {name: program, mountPath: /var/lib/parvol-csi}
- {name: cgroups, mountPath: /sys/fs/cgroup}
- {name: dev, mountPath: /dev}
{{- end }}
