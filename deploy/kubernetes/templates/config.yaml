{{- if not .Values.managers }}
{{- fail "name the parvol cluster's managers, as in --set 'managers={10.0.0.1:7100,10.0.0.2:7100}'" }}
{{- end }}
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ .Release.Name }}
data:
  client.toml: |
    managers = {{ toJson .Values.managers }}
    {{- if .Values.tls.enabled }}
    credential = "/etc/parvol-tls"
    {{- end }}
    {{- if .Values.neverRestored }}
    never_restored = true
    {{- end }}
