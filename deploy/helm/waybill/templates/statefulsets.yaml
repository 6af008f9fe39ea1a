{{- include "waybill.refuseToRoll" . }}
{{- range $zone := .Values.zones }}
{{- with $ }}
{{- /* Kubernetes accepts a longer name, but adds 11 characters to it in a label of each pod, and then creates none. */}}
{{- if gt (len (printf "%s-%s" .Release.Name $zone)) 52 }}
{{- fail (printf "%s-%s has over 52 characters, so Kubernetes would create no pod: choose a shorter name for the release" .Release.Name $zone) }}
{{- end }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .Release.Name }}-{{ $zone }}
  labels: {{- include "waybill.labels" . | nindent 4 }}
  annotations:
    waybill/peer-protocol: {{ include "waybill.peerProtocol" $ | quote }}
spec:
  serviceName: {{ .Release.Name }}-nodes
  replicas: {{ .Values.nodesPerZone }}
  podManagementPolicy: Parallel
  # Each set would roll by itself, and so stop a node in every zone at once. Restart pods one at a time.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels:
      {{- include "waybill.labels" . | nindent 6 }}
      waybill/zone: {{ $zone | quote }}
  template:
    metadata:
      labels:
        {{- include "waybill.labels" . | nindent 8 }}
        waybill/zone: {{ $zone | quote }}
    spec:
      nodeSelector:
        {{ .Values.zoneLabel }}: {{ $zone | quote }}
      affinity:
        podAntiAffinity:
          preferredDuringSchedulingIgnoredDuringExecution:
            - weight: 100
              podAffinityTerm:
                topologyKey: kubernetes.io/hostname
                labelSelector:
                  matchLabels: {{- include "waybill.labels" . | nindent 20 }}
      tolerations: {{ toJson .Values.tolerations }}
      imagePullSecrets: {{ toJson .Values.image.pullSecrets }}
      automountServiceAccountToken: false
      # A service named waybill would set WAYBILL_PORT and others, and every flag can come from such a variable.
      enableServiceLinks: false
      terminationGracePeriodSeconds: 30
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        runAsGroup: 65532
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: waybill
          image: {{ .Values.image.repository }}:{{ .Values.image.tag | default .Chart.AppVersion }}
          env:
            - name: POD
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            - {name: WAYBILL_RUN_DIR, value: /run/waybill}
          args:
            - serve
            - --name=$(POD)
            - --zone={{ $zone }}
            - --dir=/var/lib/waybill/node
            - --listen=0.0.0.0:7400
            - --advertise=$(POD).{{ include "waybill.domain" . }}:7400
            - --founders={{ include "waybill.founders" . }}
            - --join={{ .Release.Name }}-{{ $zone }}-0.{{ include "waybill.domain" . }}:7400
            - --shards={{ int .Values.shards }}
            - --replicas={{ .Values.replicas }}
            - --window={{ .Values.window }}
            {{- with .Values.keepOutcomes }}
            - --keep-outcomes={{ . }}
            {{- end }}
            - --memory={{ .Values.memory }}
            - --log-format=json
            {{- if .Values.insecure }}
            {{- $service := printf "%s.%s" .Release.Name .Release.Namespace }}
            - --insecure
            - --host-names={{ $service }}.svc,{{ $service }}.svc.{{ .Values.clusterDomain }}
            {{- else }}
            - --certs=/etc/waybill/$(POD)
            {{- end }}
            {{- range .Values.extraArgs }}
            - {{ quote . }}
            {{- end }}
          ports:
            - {name: client, containerPort: 7400}
          # A node opens its ports only once it has read its log.
          startupProbe:
            httpGet: {path: /livez, port: client, scheme: {{ include "waybill.scheme" . | upper }}}
            periodSeconds: 2
            failureThreshold: 300
          # Patient, as a restart only adds to the work of a node that is slow.
          livenessProbe:
            httpGet: {path: /livez, port: client, scheme: {{ include "waybill.scheme" . | upper }}}
            timeoutSeconds: 5
            failureThreshold: 12
          readinessProbe:
            httpGet: {path: "/readyz?pod", port: client, scheme: {{ include "waybill.scheme" . | upper }}}
            periodSeconds: 2
            timeoutSeconds: 2
          resources: {{ toJson .Values.resources }}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/waybill}
            - {name: run, mountPath: /run/waybill}
            {{- if not .Values.insecure }}
            - {name: certs, mountPath: /etc/waybill, readOnly: true}
            {{- end }}
      volumes:
        # It outlasts a container but not its pod, and so tells a restart from a reboot.
        - name: run
          emptyDir: {medium: Memory, sizeLimit: 1Mi}
      {{- if not .Values.insecure }}
        # A directory for each pod of this zone, as pods share one template.
        - name: certs
          secret:
            secretName: {{ .Values.secret }}
            defaultMode: 0440
            items:
              {{- range until (int .Values.nodesPerZone) }}
              {{- $pod := printf "%s-%s-%d" $.Release.Name $zone . }}
              - {key: ca.pem, path: {{ $pod }}/ca.pem}
              - {key: token.pub, path: {{ $pod }}/token.pub}
              - {key: {{ $pod }}.pem, path: {{ $pod }}/node.pem}
              {{- end }}
      {{- end }}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with .Values.storage.className }}
        storageClassName: {{ . }}
        {{- end }}
        resources:
          requests: {storage: {{ .Values.storage.size }}}
{{- end }}
{{- end }}
