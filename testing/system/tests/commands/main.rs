//! The `reshard` command, as an operator runs it.

#[path = "../common/mod.rs"]
mod common;

mod access;
mod bad_input;
mod bench;
mod deploy;
mod export_again;
mod export_faults;
mod export_targets;
mod hosts;
mod import_faults;
mod import_refusals;
mod inspect;
mod lost_folders;
mod machines;
mod observe;
mod readiness;
mod real_model;
mod remote;
mod retention;
mod roles;
mod safetensors;
mod saved_text;
mod scopes;
mod up;
