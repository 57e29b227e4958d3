//! Numbers and reports as people read them.

use std::{
    fmt,
    io::{self, Write},
};

use reshard_base::{Context, Result};
use serde::Serialize;

/// Shows a size in decimal units, as link rates are given.
pub struct Bytes(pub u64);

impl fmt::Display for Bytes {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        const UNITS: [&str; 7] = ["B", "kB", "MB", "GB", "TB", "PB", "EB"];
        let power = self.0.max(1).ilog10() as usize / 3;
        let value = self.0 as f64 / 1000f64.powi(power as i32);
        let decimals = if power == 0 || value >= 100.0 { 0 } else { 1 + usize::from(value < 10.0) };
        formatter.pad(&format!("{value:.decimals$} {}", UNITS[power]))
    }
}

/// Shows a time, or a dash for none.
pub fn time(seconds: impl Into<Option<f64>>) -> String {
    match seconds.into() {
        Some(seconds) if seconds >= 1.0 => format!("{seconds:.2} s"),
        Some(seconds) => format!("{:.1} ms", seconds * 1e3),
        None => "-".to_owned(),
    }
}

/// Shows a ratio, or a dash for none.
pub fn ratio(ratio: impl Into<Option<f64>>) -> String {
    ratio.into().map_or("-".to_owned(), |ratio| format!("{ratio:.2}"))
}

/// Prints a report on standard output.
pub fn print(report: &(impl Serialize + fmt::Display), json: bool) -> Result<()> {
    let text = if json {
        serde_json::to_string(report).expect("reports have a JSON form")
    } else {
        report.to_string()
    };
    match writeln!(io::stdout(), "{}", text.trim_end()) {
        // A reader such as `head` has seen all that it wants.
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(()),
        printed => printed.context(|| "cannot print the report"),
    }
}

/// Tells the user something on standard error. The run goes on if nobody listens.
pub fn note(message: impl fmt::Display) {
    let _ = writeln!(io::stderr(), "{message}");
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sizes_have_three_digits() {
        let sizes =
            [0, 999, 1234, 26_214_400, 139_984_896_000, u64::MAX].map(|bytes| Bytes(bytes).to_string());
        assert_eq!(sizes, ["0 B", "999 B", "1.23 kB", "26.2 MB", "140 GB", "18.4 EB"]);
    }
}
