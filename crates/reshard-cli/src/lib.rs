//! reshard-cli
