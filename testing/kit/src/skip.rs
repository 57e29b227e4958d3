//! What a test does when the machine lacks something that it needs.

use std::{
    env,
    fmt::Display,
    fs::File,
    io::{self, Write},
    thread,
};

/// Names the file to which skips are added, for a runner that hides all the output of a passing test.
const SKIPS_FILE: &str = "RESHARD_SKIPS";

/// Says that the calling test, or a part of it, was skipped and why.
///
/// # Panics
///
/// If `$CI` is `true`, because CI must run every test.
#[track_caller]
pub fn skip(reason: impl Display) {
    let in_ci = env::var_os("CI").is_some_and(|value| value == "true");
    assert!(!in_ci, "CI must run every test, but this one can't run: {reason}");
    let line = format!("SKIPPED {}: {reason}\n", thread::current().name().unwrap_or("a test"));
    let written = match env::var_os(SKIPS_FILE) {
        Some(path) => File::options()
            .append(true)
            .create(true)
            .open(path)
            .and_then(|mut it| it.write_all(line.as_bytes())),
        // `cargo test` hides what a passing test prints with `eprintln!`, but not what it writes to the stream.
        None => io::stderr().write_all(line.as_bytes()),
    };
    written.expect("a skip can be reported");
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use super::*;

    const NAME: &str = "skip::tests::a_skip_is_shown_and_fails_in_ci";
    /// The test runs itself again with this variable set, and that run skips.
    const INNER_RUN: &str = "RESHARD_TEST_SKIP";

    #[test]
    fn a_skip_is_shown_and_fails_in_ci() {
        if env::var_os(INNER_RUN).is_some() {
            return skip("no teapot");
        }
        let run = |variable: &str, value: &str| {
            let mut command = Command::new(env::current_exe().unwrap());
            command
                .args(["--exact", NAME])
                .env_clear()
                .envs([(INNER_RUN, "1"), (variable, value)])
                .output()
                .unwrap()
        };
        let elsewhere = run("CI", "");
        assert!(elsewhere.status.success(), "{elsewhere:?}");
        assert_eq!(String::from_utf8_lossy(&elsewhere.stderr), format!("SKIPPED {NAME}: no teapot\n"));
        let file = tempfile::NamedTempFile::new().unwrap();
        assert!(run(SKIPS_FILE, file.path().to_str().unwrap()).status.success());
        assert_eq!(std::fs::read(&file).unwrap(), elsewhere.stderr);
        let in_ci = run("CI", "true");
        assert!(!in_ci.status.success(), "{in_ci:?}");
        assert!(String::from_utf8_lossy(&in_ci.stdout).contains("can't run: no teapot"), "{in_ci:?}");
    }
}
