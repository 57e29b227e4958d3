# An export to a URL wrote a local folder

`reshard export policy s3://bucket/ckpt` exited with 0 and had written `./s3:/bucket/ckpt`. On a pod's own disk that
checkpoint is lost with the pod. `init --dir`, `up --dir` and `credential --out` had the same fault.

**Cause.** To the system, `s3://bucket` is a relative path.

**Fix.** `paths::local_only` walks the whole command line's definition and gives every argument that is a `PathBuf` a
parser that refuses `SCHEME://`. A check in `export` alone was the smaller change, but each later path would have needed
its own. `./s3://x` still names the local folder.

**Test.** `a_url_is_never_taken_for_a_local_path` in `crates/cli/tests/export_targets.rs`.

**Later.** `s3:/bucket/ckpt` still wrote the local folder, and it is what Python's `pathlib` makes of the URL. The parser now refuses `SCHEME:/`.

**Later still.** `import` and `export` now [take `s3://` for a bucket](../streaming-imports.md). Every other URL is still refused.
