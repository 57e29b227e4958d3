//! The first page of `reshard --help`. Clap can only list commands under one heading.

use std::fmt::Write;

const EXAMPLE: &str = "\
Example:
  reshard up &                                          # a local cluster
  reshard import policy ./checkpoint                    # version 1; a trainer publishes the next ones
  reshard follow policy --engine http://127.0.0.1:8000  # keep a replica at the newest version
  reshard show policy                                   # what the newest is, and how its sync went";

const GROUPS: [(&str, &[&str]); 7] = [
    ("Start", &["up", "import", "export", "follow"]),
    ("Look", &["ls", "show", "diff", "trace", "readers", "status"]),
    (
        "Keep and delete versions",
        &["revert", "pin", "unpin", "configure", "archive", "rm", "release", "fence"],
    ),
    ("Set up a cluster", &["init", "format", "node", "job", "kubernetes", "credential", "quota"]),
    ("Change a cluster", &["upgrade", "drain", "remove-node", "retire", "folder-id"]),
    ("Recover", &["rescue", "force-majority", "promote", "discard", "restore"]),
    ("Measure", &["plan", "bench"]),
];

/// Has the command's help begin with an example, and list its commands in groups.
pub fn grouped(command: clap::Command) -> clap::Command {
    let mut page = format!("{{about}}\n\n{EXAMPLE}\n\nUsage: {{usage}}\n");
    for (heading, names) in GROUPS {
        _ = writeln!(page, "\n{heading}:");
        for it in names.iter().filter_map(|name| command.find_subcommand(name)) {
            _ = writeln!(page, "  {:16}{}", it.get_name(), it.get_about().unwrap_or_default());
        }
    }
    command.help_template(page + "\nOptions:\n{options}\n\n`reshard COMMAND --help` lists a command's flags.")
}

#[cfg(test)]
mod tests {
    use clap::CommandFactory;

    #[test]
    fn the_help_lists_each_command_once_after_the_example() {
        let command = crate::Command::command();
        let page = super::grouped(command.clone()).render_help().to_string();
        let (_, list) = page.split_once("Example:\n  reshard up").unwrap().1.split_once("Usage:").unwrap();
        for it in command.get_subcommands() {
            let times = list.matches(&format!("\n  {} ", it.get_name())).count();
            assert_eq!(times, usize::from(!it.is_hide_set()), "`{}` belongs in one group", it.get_name());
        }
    }
}
