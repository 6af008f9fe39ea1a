# Clients start here.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "waybill.labels" . | nindent 4 }}
spec:
  selector: {{- include "waybill.labels" . | nindent 4 }}
  ports:
    - {name: client, port: 7400}
---
# This names each pod. Nodes must find each other before they can be ready.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-nodes
  labels: {{- include "waybill.labels" . | nindent 4 }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {{- include "waybill.labels" . | nindent 4 }}
  ports:
    - {name: client, port: 7400}
    - {name: peer, port: 7401}
    - {name: catalog-a, port: 7402}
    - {name: catalog-b, port: 7403}
