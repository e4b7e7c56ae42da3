{{- define "holdfast.labels" -}}
app.kubernetes.io/name: holdfast
app.kubernetes.io/instance: {{ .Release.Name | quote }}
{{- end }}

{{/* The fields that both containers share. */}}
{{- define "holdfast.container" -}}
image: {{ .Values.image | quote }}
env:
  - name: POD_NAME
    valueFrom: {fieldRef: {fieldPath: metadata.name}}
resources: {{ toJson .Values.resources }}
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: {drop: [ALL]}
{{- end }}

{{- define "holdfast.enrollArguments" -}}
{{- if eq .Values.role "router" -}}
- router
- init
- --out=/var/lib/holdfast/router
- --address=auto:{{ .Values.router.port }}
- --metrics-listen=:{{ .Values.metricsPort }}
{{- else -}}
- enroll
- --out=/var/lib/holdfast/identity.pem
{{- end }}
- {{ printf "--name=%s$(POD_NAME)" (.Values.namePrefix | default (print .Release.Namespace "-")) | quote }}
- --token-file=/etc/holdfast/token
- --keep-existing
{{- end }}

{{- define "holdfast.runArguments" -}}
{{- if eq .Values.role "router" -}}
- router
- run
- --config=/var/lib/holdfast/router/router.yaml
{{- else -}}
- host
- --identity=/var/lib/holdfast/identity.pem
- --metrics-listen=:{{ .Values.metricsPort }}
- --drain-timeout={{ .Values.host.drainTimeoutSeconds }}s
{{- with .Values.host.region }}
- {{ print "--region=" . | quote }}
{{- end }}
{{- range .Values.host.routers }}
- {{ print "--router=" . | quote }}
{{- end }}
{{- /* --proxy-protocol also applies to the earlier targets of its service, so the entries that have it come first. */}}
{{- $withHeader := list }}
{{- $withoutHeader := list }}
{{- range .Values.host.services }}
{{- if .proxyProtocol }}
{{- $withHeader = append $withHeader . }}
{{- else }}
{{- $withoutHeader = append $withoutHeader . }}
{{- end }}
{{- end }}
{{- range concat $withHeader $withoutHeader }}
- {{ print "--service=" .name | quote }}
- {{ ternary "--forward" (print "--target=" .target) (hasKey . "forward") | quote }}
{{- with .healthURL }}
- {{ print "--health-url=" . | quote }}
{{- end }}
{{- if .proxyProtocol }}
- --proxy-protocol
{{- end }}
{{- else }}
{{- fail "host.services is empty, expected at least one service" }}
{{- end }}
{{- end }}
{{- end }}
