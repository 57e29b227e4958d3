//! Just enough of an HTTP client.

use std::{
    io::{Read, Write},
    net::TcpStream,
};

/// A status code, and the headers with the body.
pub type Answer = (u16, String);

/// Sends a GET with these header lines. The code is 0 if nothing answers.
pub fn exchange(mut stream: impl Read + Write, path: &str, headers: &str) -> Answer {
    let mut answer = Vec::new();
    // A server that refuses a request may close before it has read it all, and what it said still counts.
    _ = write!(stream, "GET {path} HTTP/1.1\r\nHost: test\r\n{headers}\r\n");
    _ = stream.read_to_end(&mut answer);
    let answer = String::from_utf8_lossy(&answer).into_owned();
    (answer.split(' ').nth(1).and_then(|code| code.parse().ok()).unwrap_or(0), answer)
}

pub fn bearer(token: &str) -> String {
    format!("Authorization: Bearer {token}\r\n")
}

pub fn get(address: &str, path: &str, headers: &str) -> Answer {
    TcpStream::connect(address).map_or((0, String::new()), |stream| exchange(stream, path, headers))
}

/// The value of one series in a scrape.
#[track_caller]
pub fn metric(scrape: &str, series: &str) -> f64 {
    let value = scrape.lines().find_map(|line| line.strip_prefix(series)?.strip_prefix(' '));
    value.unwrap_or_else(|| panic!("{series} is not in: {scrape}")).parse().unwrap()
}
