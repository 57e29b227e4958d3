//! What the commands print: text that is safe for a terminal, tables, JSON, logs and progress bars.

use std::{
    fmt::Display,
    io::{self, Write},
    time::{Duration, UNIX_EPOCH},
};

use bytesize::ByteSize;
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use reshard_base::{Context, Result, hide_credentials};
use serde::Serialize;
use tabwriter::TabWriter;

/// The last second that RFC 3339 can write.
const MAX_UNIX_SECONDS: u64 = 253_402_300_799;

/// The `--json` flag.
#[derive(clap::Args, Clone, Copy)]
pub struct Format {
    /// Print one line of JSON
    #[arg(long)]
    pub json: bool,
}

impl Format {
    /// Prints a command's result in the form that was asked for.
    pub fn print(self, json: impl Serialize, text: impl FnOnce() -> String) -> Result<()> {
        print(&self.render(json, text))
    }

    /// Prints what a command has changed. It has succeeded even if that fails, and must not be run again.
    pub fn announce(self, json: impl Serialize, text: impl FnOnce() -> String) -> Result<()> {
        let result = self.render(json, text);
        if let Err(error) = print(&result) {
            complain(format_args!("warning: {error}\n{result}"));
        }
        Ok(())
    }

    fn render(self, json: impl Serialize, text: impl FnOnce() -> String) -> String {
        if !self.json {
            return text();
        }
        let json = serde_json::to_string(&json).expect("a result has only text for keys");
        // JSON that is passed on as a user wrote it may have line breaks, though only between its tokens.
        json.replace(['\n', '\r'], " ")
    }
}

/// Prints a line. A reader that has seen enough and closed the pipe is no failure.
pub fn print(text: &str) -> Result<()> {
    let mut stdout = io::stdout().lock();
    match writeln!(stdout, "{}", text.trim_end()).and_then(|()| stdout.flush()) {
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(()),
        written => written.context(|| "cannot write to standard output"),
    }
}

/// Prints a message on standard error.
pub fn complain(text: impl Display) {
    let _ = writeln!(io::stderr(), "{}", clean(text));
}

/// Makes a message fit to print. It may quote a peer or an argument.
pub fn clean(text: impl Display) -> String {
    let lines: Vec<String> = hide_credentials(text.to_string()).lines().map(escape).collect();
    lines.join("\n")
}

/// Escapes whatever a terminal would obey or hide, and leaves the rest as it is.
pub fn escape(text: &str) -> String {
    let mut escaped = String::with_capacity(text.len());
    for character in text.chars() {
        match character {
            '"' | '\'' | '\\' => escaped.push(character),
            _ => escaped.extend(character.escape_debug()),
        }
    }
    escaped
}

/// Lines up rows of cells, which it escapes.
pub fn table<const N: usize>(rows: impl IntoIterator<Item = [String; N]>) -> String {
    let mut writer = TabWriter::new(Vec::new());
    for row in rows {
        writeln!(writer, "{}", row.map(|cell| escape(&cell)).join("\t")).expect("a vector takes any write");
    }
    let bytes = writer.into_inner().expect("a vector takes any write");
    String::from_utf8_lossy(&bytes).lines().map(|line| format!("{}\n", line.trim_end())).collect()
}

/// A [`table`] under a line of headings.
pub fn headed<const N: usize>(headings: [&str; N], rows: impl IntoIterator<Item = [String; N]>) -> String {
    table([headings.map(String::from)].into_iter().chain(rows))
}

/// The items with commas between them, or a dash if there are none.
pub fn list(items: impl IntoIterator<Item = impl Display>) -> String {
    let items: Vec<String> = items.into_iter().map(|item| item.to_string()).collect();
    if items.is_empty() { "-".into() } else { items.join(", ") }
}

/// A cluster's or a credential's id.
pub fn id(id: u64) -> String {
    format!("{id:016x}")
}

/// A number of bytes, such as `1.5 GiB`.
pub fn size(bytes: u64) -> String {
    ByteSize(bytes).display().iec().to_string()
}

/// Milliseconds since 1970, as a date and time in UTC.
pub fn time(unix_ms: u64) -> String {
    let since = Duration::from_secs((unix_ms / 1000).min(MAX_UNIX_SECONDS));
    humantime::format_rfc3339_seconds(UNIX_EPOCH + since).to_string()
}

/// How a [`progress`] bar shows a count of bytes.
pub const IN_BYTES: &str = "{bytes}/{total_bytes}";

/// A bar on standard error, if that is a terminal. It goes away when dropped.
pub fn progress(step: &'static str, total: u64, count_template: &str) -> ProgressBar {
    let template = ["{spinner} {msg:10} [{bar:32}]", count_template, "{elapsed}"].join(" ");
    let style = ProgressStyle::with_template(&template).expect("a valid template").progress_chars("=> ");
    let bar = ProgressBar::new(total).with_style(style).with_message(step);
    if !bar.is_hidden() {
        bar.enable_steady_tick(Duration::from_millis(100));
    }
    bar.with_finish(ProgressFinish::AndClear)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn control_characters_are_escaped_and_letters_are_not() {
        assert_eq!(escape("é\"模\u{1b}[2J\n\t\u{202e}"), "é\"模\\u{1b}[2J\\n\\t\\u{202e}");
    }

    #[test]
    fn a_tab_in_a_cell_makes_no_column() {
        let rows = [["a\tb".to_owned(), "1".to_owned()]];
        assert_eq!(headed(["NAME", "N"], rows), "NAME  N\na\\tb  1\n");
    }

    #[test]
    fn any_time_can_be_printed() {
        assert_eq!(time(86_400_999), "1970-01-02T00:00:00Z");
        assert_eq!(time(u64::MAX), "9999-12-31T23:59:59Z");
    }
}
