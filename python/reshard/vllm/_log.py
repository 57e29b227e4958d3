"""The back end's log."""

import logging

# vLLM only shows the logs of names under its own.
logger = logging.getLogger("vllm.reshard")
