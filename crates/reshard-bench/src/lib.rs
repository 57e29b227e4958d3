//! reshard-bench
