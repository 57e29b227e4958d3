"""The chart and the jobs of `deploy/`, under their real schedulers."""
