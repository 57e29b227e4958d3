//! `s3://bucket/prefix`.

use std::{fmt, str::FromStr};

use object_store::path::Path;
use reshard_base::{Error, Result};

/// A bucket, and a prefix or a key in it. As in the AWS command line, nothing in it is percent-decoded.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Location {
    bucket: String,
    prefix: String,
}

impl Location {
    /// The bucket's name.
    pub fn bucket(&self) -> &str {
        &self.bucket
    }

    /// What follows the bucket, with no slash at either end. It may be empty.
    pub fn prefix(&self) -> &str {
        &self.prefix
    }

    /// The whole bucket.
    pub fn root(&self) -> Self {
        Self { bucket: self.bucket.clone(), prefix: String::new() }
    }

    /// The place of `key` below this one.
    pub fn join(&self, key: &str) -> Self {
        let slash = if self.prefix.is_empty() || key.is_empty() { "" } else { "/" };
        Self { bucket: self.bucket.clone(), prefix: format!("{}{slash}{key}", self.prefix) }
    }

    /// Fails unless an object can have this name.
    pub fn check(&self) -> Result<()> {
        self.path().map(drop)
    }

    pub(crate) fn path(&self) -> Result<Path> {
        Path::parse(&self.prefix).ok().filter(|_| !self.prefix.starts_with('/')).ok_or_else(|| {
            Error::invalid(format!(
                "the key {:?} has a control character, or a part that is empty, \".\" or \"..\"",
                self.prefix
            ))
        })
    }

    /// The inverse of [`Self::join`].
    pub(crate) fn key_of(&self, path: &Path) -> String {
        path.as_ref().strip_prefix(&self.prefix).unwrap_or(path.as_ref()).trim_start_matches('/').to_owned()
    }
}

impl FromStr for Location {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        // These errors don't repeat the text, which may have a password in it.
        let rest = (text.strip_prefix("s3://"))
            .ok_or_else(|| Error::invalid("a place in object storage is written s3://BUCKET/PREFIX"))?;
        let (bucket, prefix) = rest.split_once('/').unwrap_or((rest, ""));
        if !bucket.starts_with(|first: char| first.is_ascii_alphanumeric())
            || !bucket.bytes().all(|byte| byte.is_ascii_alphanumeric() || b".-_".contains(&byte))
        {
            return Err(Error::invalid(
                "s3:// must be followed by a bucket's name, of letters, digits, dots and hyphens; the server goes in \
                 AWS_ENDPOINT_URL, and the keys in AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY",
            ));
        }
        let location = Self { bucket: bucket.to_owned(), prefix: prefix.trim_end_matches('/').to_owned() };
        location.path().map(|_| location)
    }
}

impl fmt::Display for Location {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let slash = if self.prefix.is_empty() { "" } else { "/" };
        write!(formatter, "s3://{}{slash}{}", self.bucket, self.prefix)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_location_is_taken_as_written_or_refused() {
        for (text, shown) in [
            ("s3://b", "s3://b"),
            ("s3://b/", "s3://b"),
            ("s3://my.bucket-1/runs/7/", "s3://my.bucket-1/runs/7"),
            ("s3://b/a b%20?#é", "s3://b/a b%20?#é"),
        ] {
            assert_eq!(text.parse::<Location>().unwrap().to_string(), shown);
        }
        for text in ["b/p", "s3://", "s3:///p", "s3://../p", "s3://b//p", "s3://b/a/../p", "s3://k:hush@b/p"]
        {
            assert!(!text.parse::<Location>().unwrap_err().message.contains("hush"), "{text}");
        }
    }
}
