//! Refusing a URL wherever the command line takes a local path. The system would take `s3://bucket` for the folder `s3:`.

use std::{any::TypeId, path::PathBuf};

use clap::{
    Command,
    builder::{PathBufValueParser, TypedValueParser},
};

/// Has every path of this command and its subcommands checked.
pub fn local_only(command: Command) -> Command {
    let is_path = |arg: &clap::Arg| arg.get_value_parser().type_id() == TypeId::of::<PathBuf>();
    let parser = PathBufValueParser::new().try_map(local);
    command
        .mut_args(|arg| if is_path(&arg) { arg.value_parser(parser.clone()) } else { arg })
        .mut_subcommands(local_only)
}

pub fn local(path: PathBuf) -> Result<PathBuf, &'static str> {
    // One slash counts too, since Python's `pathlib` and other tools fold the two into one.
    match path.to_string_lossy().split_once(":/") {
        Some((scheme, _)) if !scheme.contains('/') => {
            Err("that is a URL, and this takes a local path; write ./ before a path that only looks like one")
        }
        _ => Ok(path),
    }
}
