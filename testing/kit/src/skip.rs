//! What a test does when the machine lacks something that it needs.

use std::{
    env,
    fmt::Display,
    io::{self, Write},
    thread,
};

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
    // The harness hides what a passing test prints with `eprintln!`, but not what it writes to the stream.
    io::stderr().write_all(line.as_bytes()).expect("the standard error takes a line");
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
        let run = |ci: &str| {
            let mut command = Command::new(env::current_exe().unwrap());
            command.args(["--exact", NAME]).env_clear().envs([(INNER_RUN, "1"), ("CI", ci)]).output().unwrap()
        };
        let elsewhere = run("");
        assert!(elsewhere.status.success(), "{elsewhere:?}");
        assert_eq!(String::from_utf8_lossy(&elsewhere.stderr), format!("SKIPPED {NAME}: no teapot\n"));
        let in_ci = run("true");
        assert!(!in_ci.status.success(), "{in_ci:?}");
        assert!(String::from_utf8_lossy(&in_ci.stdout).contains("can't run: no teapot"), "{in_ci:?}");
    }
}
