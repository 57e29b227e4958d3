# Adds reshard to any image that has Python 3.11 or later, pip and glibc 2.28 or later.
#
#   docker build -t reshard:0.8.0 .                                     # for the cluster
#   docker build -t vllm-reshard --build-arg BASE=vllm/vllm-openai .    # for an engine or a trainer
#
# NOT BUILT by a container engine. docs/operations/kubernetes.md says what has run.
ARG BASE=python:3.12-slim-bookworm

FROM rust:1.95-bookworm AS build
RUN apt-get update && apt-get install -y --no-install-recommends python3-venv
RUN python3 -m venv /opt/builder && /opt/builder/bin/pip install 'maturin[zig]>=1.9.4,<2'
ENV PATH=/opt/builder/bin:$PATH
WORKDIR /source
COPY . .
RUN scripts/wheel /wheels

FROM $BASE
RUN --mount=from=build,source=/wheels,target=/wheels python3 -m pip install --no-cache-dir /wheels/*.whl
