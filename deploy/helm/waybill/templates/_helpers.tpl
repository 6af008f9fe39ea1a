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

{{- define "waybill.peerProtocol" }}8{{ end }}

{{/* A version with another protocol can't run beside this one. */}}
{{- define "waybill.refuseToRoll" -}}
{{- range .Values.zones }}
{{- $set := lookup "apps/v1" "StatefulSet" $.Release.Namespace (printf "%s-%s" $.Release.Name .) }}
{{- if and $set (ne (dig "metadata" "annotations" "waybill/peer-protocol" "" $set) (include "waybill.peerProtocol" $)) (or (dig "spec" "replicas" 0 $set) (dig "status" "replicas" 0 $set)) }}
{{- fail (printf "this upgrade can't go pod by pod. Take a backup, keep the clients away, run `kubectl scale statefulset -n %s -l app.kubernetes.io/instance=%s --replicas 0`, and wait until all pods are gone: see docs/operators/upgrade.md" $.Release.Namespace $.Release.Name) }}
{{- end }}
{{- end }}
{{- end }}
