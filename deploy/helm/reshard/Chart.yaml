apiVersion: v2
name: reshard
description: Weight sync from a trainer's ranks to inference workers
version: 0.8.0
appVersion: 0.8.0
kubeVersion: ">=1.27.0-0"
