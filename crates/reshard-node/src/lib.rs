//! reshard-node
