//! The torchrun agent that started this process. An agent that is killed leaves its ranks running.

use std::fs;

/// An agent gives its ranks this variable, and doesn't have it itself.
pub(crate) const RANKS_VARIABLE: &str = "TORCHELASTIC_MAX_RESTARTS";

/// A process that was the agent when it was found.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Agent {
    id: u32,
    /// When it started, which tells it from a later process with its id.
    started: u64,
}

impl Agent {
    /// The nearest ancestor that isn't a rank or a rank's child. This process must be one of those.
    pub fn find() -> Option<Self> {
        let mut id = Stat::of("self")?.parent;
        loop {
            let stat = Stat::of(&id.to_string())?;
            let variables = fs::read(format!("/proc/{id}/environ")).ok();
            let is_of_rank = variables.is_some_and(|variables| {
                let mut names =
                    variables.split(|byte| *byte == 0).filter_map(|it| it.split(|byte| *byte == b'=').next());
                // A process that sets its title overwrites these bytes. Each rank leads a session of its own.
                let is_titled_rank = !variables.contains(&b'=') && stat.session == id && stat.parent > 1;
                is_titled_rank || names.any(|name| name == RANKS_VARIABLE.as_bytes())
            });
            if !is_of_rank {
                return Some(Self { id, started: stat.started });
            }
            id = stat.parent;
        }
    }

    /// Whether it is known to have ended.
    pub fn has_ended(self) -> bool {
        match Stat::of(&self.id.to_string()) {
            Some(stat) => stat.is_zombie || stat.started != self.started,
            None => fs::exists(format!("/proc/{}", self.id)).is_ok_and(|exists| !exists),
        }
    }
}

struct Stat {
    is_zombie: bool,
    parent: u32,
    session: u32,
    started: u64,
}

impl Stat {
    fn of(id: &str) -> Option<Self> {
        let text = fs::read(format!("/proc/{id}/stat")).ok()?;
        let text = String::from_utf8_lossy(&text);
        // The program's name comes before these fields, and may have spaces.
        let fields: Vec<_> = text.rsplit_once(')')?.1.split_ascii_whitespace().collect();
        Some(Self {
            is_zombie: *fields.first()? == "Z",
            parent: fields.get(1)?.parse().ok()?,
            session: fields.get(3)?.parse().ok()?,
            started: fields.get(19)?.parse().ok()?,
        })
    }
}
