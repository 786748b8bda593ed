apiVersion: storage.k8s.io/v1
kind: CSIDriver
metadata:
  name: parvol.csi
spec:
  attachRequired: true
  fsGroupPolicy: File
{{- with .Values.storageClass }}
{{- if .create }}
---
apiVersion: storage.k8s.io/v1
kind: StorageClass
metadata:
  name: {{ .name }}
  annotations:
    storageclass.kubernetes.io/is-default-class: {{ .isDefault | quote }}
provisioner: parvol.csi
allowVolumeExpansion: true
reclaimPolicy: {{ .reclaimPolicy }}
{{- with .parameters }}
parameters:
  {{- range $name, $value := . }}
  {{- /* Helm reads a number as a float, and would write a million as 1e+06. */}}
  {{ $name }}: {{ ternary (int64 $value) $value (kindIs "float64" $value) | quote }}
  {{- end }}
{{- end }}
{{- end }}
{{- end }}
{{- if and .Values.storageClass.create (.Capabilities.APIVersions.Has "snapshot.storage.k8s.io/v1") }}
---
apiVersion: snapshot.storage.k8s.io/v1
kind: VolumeSnapshotClass
metadata:
  name: {{ .Values.storageClass.name }}
driver: parvol.csi
deletionPolicy: Delete
{{- end }}
