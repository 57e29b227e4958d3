# A version that has just been saved is not found

**Symptom.** `reshard bench real-slice --link-mbit 2000 --versions 14` failed at default settings, and passed with `--trust-disk`. Its message wasn't kept, so the cause below was found by reading.

**Cause.** One pass can save more versions than the model retains. Retention then deletes the oldest in the very entry that saves them. A caller of `wait_saved` that had seen such a version
as committed, and asked a moment after that entry, got `NotFound`. A writer's own wait names its publish, and was never affected.

**Fix.** The catalog remembers the numbers of each model's last 256 saves. `retention_keeps_the_newest_saved_version_and_every_unsaved_one` checks it, and the benchmark has passed since.
