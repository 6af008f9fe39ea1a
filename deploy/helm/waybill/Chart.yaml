apiVersion: v2
name: waybill
description: A sharded, replicated store in which every retry is applied exactly once
type: application
kubeVersion: ">= 1.25.0-0"
# A release sets both.
version: 0.0.0
appVersion: 0.0.0
