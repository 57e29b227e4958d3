//! The torchrun agent that started this process. An agent that is killed leaves its ranks running.

use std::fs;

/// An agent gives its ranks this variable, and doesn't have it itself.
const RANKS_VARIABLE: &[u8] = b"TORCHELASTIC_RESTART_COUNT=";

/// A process that was the agent when it was found.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Agent {
    id: u32,
    /// When it started, which tells it from a later process with its id.
    started: u64,
}

impl Agent {
    /// The nearest ancestor that isn't a rank or a rank's child, if this process is one.
    pub fn find() -> Option<Self> {
        let is_of_rank = |id: &str| {
            let variables = fs::read(format!("/proc/{id}/environ")).unwrap_or_default();
            variables.split(|byte| *byte == 0).any(|variable| variable.starts_with(RANKS_VARIABLE))
        };
        let (mut id, mut agent) = ("self".to_owned(), None);
        while is_of_rank(&id) {
            let parent = Stat::of(&id)?.parent;
            id = parent.to_string();
            agent = Some(Self { id: parent, started: Stat::of(&id)?.started });
        }
        agent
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
            started: fields.get(19)?.parse().ok()?,
        })
    }
}
