//! reshard-proto
