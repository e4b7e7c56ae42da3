{{- $isRouter := eq .Values.role "router" -}}
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .Release.Name | quote }}
  labels: {{- include "holdfast.labels" . | nindent 4 }}
spec:
  replicas: {{ .Values.replicas }}
  serviceName: {{ .Release.Name | quote }}
  podManagementPolicy: Parallel
  # Ingresses need a moment to learn of a restarted replica before the next one stops.
  minReadySeconds: 5
  selector:
    matchLabels: {{- include "holdfast.labels" . | nindent 6 }}
  template:
    metadata:
      labels: {{- include "holdfast.labels" . | nindent 8 }}
      annotations:
        prometheus.io/scrape: "true"
        prometheus.io/port: {{ .Values.metricsPort | quote }}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      imagePullSecrets: {{ toJson .Values.imagePullSecrets }}
      nodeSelector: {{ toJson .Values.nodeSelector }}
      tolerations: {{ toJson .Values.tolerations }}
      {{- if and $isRouter .Values.router.hostNetwork }}
      hostNetwork: true
      dnsPolicy: ClusterFirstWithHostNet
      {{- end }}
      # A router needs up to 33 s to stop.
      terminationGracePeriodSeconds: {{ add 10 (ternary 33 .Values.host.drainTimeoutSeconds $isRouter) }}
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        runAsGroup: 65532
        fsGroup: 65532
        # Otherwise each start would make the private key readable by the group.
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: kubernetes.io/hostname
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {{- include "holdfast.labels" . | nindent 14 }}
      initContainers:
        - name: enroll
          {{- include "holdfast.container" . | nindent 10 }}
          args: {{- include "holdfast.enrollArguments" . | nindent 12 }}
          volumeMounts:
            - {name: state, mountPath: /var/lib/holdfast}
            - {name: enrollment, mountPath: /etc/holdfast, readOnly: true}
      containers:
        - name: {{ .Values.role }}
          {{- include "holdfast.container" . | nindent 10 }}
          args: {{- include "holdfast.runArguments" . | nindent 12 }}
          ports:
            - {name: metrics, containerPort: {{ .Values.metricsPort }}}
            {{- if $isRouter }}
            - {name: edge, containerPort: {{ .Values.router.port }}}
            {{- end }}
          readinessProbe:
            httpGet: {path: /ready, port: metrics}
            periodSeconds: 2
          volumeMounts:
            - {name: state, mountPath: /var/lib/holdfast}
      volumes:
        # An enrolled replica starts without it.
        - name: enrollment
          secret: {secretName: {{ .Values.enrollmentSecret | quote }}, optional: true}
  volumeClaimTemplates:
    - metadata: {name: state}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with .Values.storage.className }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources:
          requests: {storage: {{ .Values.storage.size | quote }}}
