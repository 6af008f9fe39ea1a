{{- define "waybill.labels" -}}
app.kubernetes.io/name: waybill
app.kubernetes.io/instance: {{ .Release.Name }}
{{- end }}

{{/* A pod's name and this make its address, which outlasts its IP. */}}
{{- define "waybill.domain" -}}
{{ .Release.Name }}-nodes.{{ .Release.Namespace }}.svc.{{ .Values.clusterDomain }}
{{- end }}

{{- define "waybill.founders" -}}
{{- if gt (int .Values.replicas) (len .Values.zones) }}
{{- fail "there must be a zone for each replica" }}
{{- end }}
{{- $founders := list }}
{{- range .Values.zones }}
{{- $pod := printf "%s-%s-0" $.Release.Name . }}
{{- $founders = append $founders (printf "%s=%s.%s:7400" $pod $pod (include "waybill.domain" $)) }}
{{- end }}
{{- join "," $founders }}
{{- end }}

{{- define "waybill.scheme" -}}
{{ if .Values.insecure }}http{{ else }}https{{ end }}
{{- end }}
