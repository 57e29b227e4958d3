//! reshard-client
