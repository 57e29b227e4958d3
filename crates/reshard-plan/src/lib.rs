//! reshard-plan
