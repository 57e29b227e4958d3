//! How bytes move between hosts.

#![forbid(unsafe_code)]

pub mod pull;
