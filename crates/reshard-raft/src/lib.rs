//! reshard-raft
