//! reshard-net
