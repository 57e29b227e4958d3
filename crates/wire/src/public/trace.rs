//! One version's way from `publish` to each replica's first token. See `journal/one-timeline.md`.
//!
//! Each process measures on its own clock, and the leader places the result by when the report arrives.

use serde::{Deserialize, Serialize};

use crate::{Fleet, SyncReport};

/// A part of a replica's way to a version, in their order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Phase {
    /// The version is committed, and the replica has yet to ask for it.
    Unasked,
    /// The version is on its way to the replica.
    Staging,
    /// It is staged. The replica waits for its turn, its other ranks or its caller.
    Waiting,
    /// It is being written into the weights.
    Paused,
    /// It is loaded, and the running requests compute their KV cache again.
    Recomputing,
    /// It is loaded, and the engine has yet to give a token. That includes any wait for a request.
    Idle,
}

impl Phase {
    /// The word for it.
    pub fn name(self) -> &'static str {
        ["unasked", "staging", "waiting", "paused", "recomputing", "idle"][self as usize]
    }
}

/// When a replica passed each point, in milliseconds from an origin that the owner of this names.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Marks {
    /// It had the committed version's number, and began to stage it.
    pub asked_ms: u64,
    /// The version was staged.
    pub staged_ms: Option<u64>,
    /// Its pause began.
    pub paused_ms: Option<u64>,
    /// Its pause ended, and its weights were the version's.
    pub loaded_ms: Option<u64>,
    /// An engine gave its first token with them.
    pub first_token_ms: Option<u64>,
}

impl Marks {
    /// The same from another origin, by which it asked at this time.
    pub fn moved_to(self, asked_ms: u64) -> Self {
        let moved = |ms: Option<u64>| Some(asked_ms.saturating_add(ms?.saturating_sub(self.asked_ms)));
        Self {
            asked_ms,
            staged_ms: moved(self.staged_ms),
            paused_ms: moved(self.paused_ms),
            loaded_ms: moved(self.loaded_ms),
            first_token_ms: moved(self.first_token_ms),
        }
    }
}

/// One replica's update to one version.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct UpdateTrace {
    /// The version.
    pub version: u64,
    /// How far it has come.
    pub marks: Marks,
    /// What it has pulled.
    #[serde(default, skip_serializing_if = "reshard_base::wire::is_default")]
    pub received_bytes: u64,
    /// The tokens of running requests whose KV cache it has dropped.
    #[serde(default, skip_serializing_if = "reshard_base::wire::is_default")]
    pub recomputed_tokens: u64,
    /// The last thing that went wrong, or why the version came whole.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub note: Option<String>,
}

impl UpdateTrace {
    /// When the replica served the version. Requests that compute their cache again get nothing before the first token.
    pub fn serving_ms(&self) -> Option<u64> {
        if self.recomputed_tokens > 0 { self.marks.first_token_ms } else { self.marks.loaded_ms }
    }
}

/// Why a replica says no more. Of two reports on one, the later variant counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Absence {
    /// It doesn't answer, and is still listed.
    Silent,
    /// It was silent for so long that it is no longer listed.
    Vanished,
    /// Its process has ended without closing it.
    Died,
    /// Its owner has closed it.
    Closed,
}

impl Absence {
    /// Completes "it ...".
    pub fn explain(self) -> &'static str {
        match self {
            Self::Silent => "doesn't answer",
            Self::Vanished => "fell silent, and hasn't come back",
            Self::Died => "ended without closing",
            Self::Closed => "was closed",
        }
    }
}

/// One replica's part in a [`SyncTrace`]. That of a group is its last rank's.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaTrace {
    /// Its name. A follower without one gives its engine's URL.
    pub name: String,
    /// The host of that rank.
    pub host: String,
    /// The rank, if the replica reports several.
    pub last_rank: Option<u32>,
    /// Whether a follower drives it.
    pub is_followed: bool,
    /// Whether it is in the [`Serving`] counts.
    pub is_counted: bool,
    /// Its update, from the commit on, if it has asked for the version.
    pub update: Option<UpdateTrace>,
    /// When it served this version or a later one.
    pub serving_ms: Option<u64>,
    /// The later version that it loaded in this one's place.
    pub overtaken_by: Option<u64>,
    /// The earlier version that it was still taking at the commit.
    pub busy_with: Option<u64>,
    /// Until when its last phase has lasted, unless it has served the version.
    pub until_ms: u64,
    /// Why it says no more, unless it served before that.
    pub absence: Option<Absence>,
    /// What keeps its follower from following, unless it serves.
    pub trouble: Option<String>,
}

/// A phase, and when it began and ended.
pub type Span = (Phase, u64, u64);

impl ReplicaTrace {
    /// Its phases in order, with no gaps. One that doesn't count has no [`Phase::Unasked`], since it wasn't due.
    pub fn spans(&self) -> Vec<Span> {
        let Some(UpdateTrace { marks, recomputed_tokens, .. }) = &self.update else {
            return vec![(Phase::Unasked, 0, self.until_ms)];
        };
        let ends = [
            (Phase::Unasked, Some(marks.asked_ms)),
            (Phase::Staging, marks.staged_ms),
            (Phase::Waiting, marks.paused_ms),
            (Phase::Paused, marks.loaded_ms),
        ];
        let (mut spans, mut from) = (Vec::new(), 0);
        for (phase, end) in ends {
            let to = end.unwrap_or(self.until_ms).max(from);
            spans.push((phase, std::mem::replace(&mut from, to), to));
            if end.is_none() {
                break;
            }
        }
        let last = if *recomputed_tokens > 0 { Phase::Recomputing } else { Phase::Idle };
        let is_recomputing = last == Phase::Recomputing && marks.loaded_ms.is_some();
        let end = marks.first_token_ms.or(is_recomputing.then_some(self.until_ms));
        spans.extend(end.map(|to| (last, from, to.max(from))));
        spans.split_off(usize::from(!self.is_counted))
    }

    /// Its name, and which rank this is about.
    pub fn label(&self) -> String {
        self.last_rank.map_or_else(|| self.name.clone(), |rank| format!("{} (rank {rank})", self.name))
    }

    /// How long it was in a phase.
    pub fn spent_ms(&self, phase: Phase) -> Option<u64> {
        self.spans().into_iter().find(|span| span.0 == phase).map(|(_, from, to)| to - from)
    }

    /// The phase that it is stuck in, or else its longest before it served, with that phase's length.
    pub fn delay(&self) -> (Phase, u64) {
        let spans = self.spans().into_iter().filter(|span| span.0 != Phase::Idle);
        let mut lengths = spans.map(|(phase, from, to)| (phase, to - from));
        let found =
            if self.serving_ms.is_some() { lengths.max_by_key(|it| it.1) } else { lengths.next_back() };
        found.unwrap_or((Phase::Unasked, 0))
    }

    /// Where its time went, in words.
    pub fn cause(&self) -> String {
        let (phase, ms) = self.delay();
        let (time, is_over) =
            (seconds(ms), self.serving_ms.is_some() || self.absence > Some(Absence::Silent));
        let tokens = self.update.as_ref().map_or(0, |update| update.recomputed_tokens);
        let awaited = if self.is_followed { "for its turn" } else { "to be applied" };
        let mut parts = vec![match (phase, is_over) {
            (Phase::Unasked, true) if self.update.is_none() => "it never asked for the version".into(),
            (Phase::Unasked, true) => format!("it asked only {time} after the commit"),
            (Phase::Unasked, false) => format!("it hasn't asked for the version in {time}"),
            (Phase::Staging, true) => format!("it staged for {time}"),
            (Phase::Staging, false) => format!("it has been staging for {time}"),
            (Phase::Waiting, true) => format!("it waited {time} {awaited}"),
            (Phase::Waiting, false) => format!("it has been waiting {time} {awaited}"),
            (Phase::Paused, true) => format!("it paused for {time}"),
            (Phase::Paused, false) => format!("it has been paused for {time}"),
            (Phase::Recomputing | Phase::Idle, true) => {
                format!("it computed {tokens} tokens again for {time}")
            }
            (Phase::Recomputing | Phase::Idle, false) => {
                format!("it has been computing {tokens} tokens again for {time}")
            }
        }];
        let busy_with = self.busy_with.filter(|_| phase == Phase::Unasked);
        parts.extend(busy_with.map(|version| format!("it was busy with version {version}")));
        parts.extend(self.overtaken_by.map(|version| format!("it went on to version {version}")));
        parts.extend(self.absence.map(|absence| format!("it {}", absence.explain())));
        parts.extend(self.trouble.clone().or_else(|| self.update.as_ref()?.note.clone()));
        parts.join("; ")
    }
}

/// How long one rank took for each part of a publish, in their order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RankTimes {
    /// An adapter gathered, quantised and downloaded its tensors.
    pub prepare_ms: u32,
    /// It waited for its previous commit.
    pub wait_ms: u32,
    /// It compared and copied its arrays. Then `publish` returned.
    pub copy_ms: u32,
    /// The stores took the rest of its extents.
    pub store_ms: u32,
}

impl RankTimes {
    /// How long its caller was blocked.
    pub fn blocked_ms(self) -> u64 {
        [self.prepare_ms, self.wait_ms, self.copy_ms].into_iter().map(u64::from).sum()
    }

    /// From its call to its last receipt.
    pub fn total_ms(self) -> u64 {
        self.blocked_ms() + u64::from(self.store_ms)
    }
}

/// One rank's part in a [`SyncTrace`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RankTrace {
    /// The rank.
    pub rank: u32,
    /// How long before the commit it called `publish`.
    pub lead_ms: u64,
    /// What it did then.
    pub times: RankTimes,
}

/// How the trainer published a version.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TrainerTrace {
    /// From the first rank's call of `publish` to the commit.
    pub lead_ms: u64,
    /// The longest that a rank was blocked.
    pub blocked_ms: u64,
    /// The ranks that called first and were blocked longest, and those that finished last, by rank.
    pub ranks: Vec<RankTrace>,
}

/// When the replicas served a version or a later one, in milliseconds after its commit.
///
/// A replica counts if it was open at the commit, unless it keeps to a pin or has ended before it served.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Serving {
    /// How many count.
    pub replicas: u64,
    /// How many of those serve.
    pub serving: u64,
    /// How many more would count, but have died first.
    pub died: u64,
    /// When half of them did.
    pub half_ms: Option<u64>,
    /// When 95% did.
    pub most_ms: Option<u64>,
    /// When all did.
    pub all_ms: Option<u64>,
}

/// Why the leader doesn't know all of a sync. No replica counts then.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Gap {
    /// Another leader has timed the commit, on its own clock. Each replica's times begin when it asked.
    EarlierLeader,
    /// The leader has dropped some of its reports for newer ones.
    Forgotten,
}

impl Gap {
    /// What users are told.
    pub fn explain(self) -> &'static str {
        match self {
            Self::EarlierLeader => {
                "an earlier leader committed it, so this one knows only how long each replica's last update took"
            }
            Self::Forgotten => "it is too old, and the leader has dropped reports of it for newer ones",
        }
    }
}

/// All that the leader knows of one version's sync.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SyncTrace {
    /// The version, and its way to the readers' hosts.
    pub sync: SyncReport,
    /// Its training step.
    pub step: Option<i64>,
    /// What isn't known.
    pub gap: Option<Gap>,
    /// Absent for a revert, for another leader's commit, and once newer syncs have taken its place.
    pub trainer: Option<TrainerTrace>,
    /// When the replicas served it.
    pub serving: Serving,
    /// How many replicas there are to list.
    pub replica_count: u64,
    /// Those that count or have died come first, and among them the slowest.
    pub replicas: Vec<ReplicaTrace>,
}

impl SyncTrace {
    /// A time after the commit as the time since `publish`, or since the commit if there was no publish.
    pub fn since_publish(&self, ms: u64) -> u64 {
        ms.saturating_add(self.trainer.as_ref().map_or(0, |trainer| trainer.lead_ms))
    }

    /// The replica that has held the sync up longest, if any counts.
    pub fn slowest(&self) -> Option<&ReplicaTrace> {
        self.replicas.first().filter(|replica| replica.is_counted)
    }

    /// When one of its replicas served it, for a table.
    pub fn explain_outcome(&self, replica: &ReplicaTrace) -> String {
        match (replica.serving_ms, replica.absence) {
            (Some(ms), _) if replica.is_counted => seconds(self.since_publish(ms)),
            (Some(_), _) => "not counted".into(),
            (None, None | Some(Absence::Silent)) => "not yet".into(),
            (None, Some(_)) => "never".into(),
        }
    }

    /// When the replicas served it, in words.
    pub fn explain_serving(&self) -> String {
        let Serving { replicas, serving, died, half_ms, most_ms, all_ms } = self.serving;
        let times = [("half", half_ms), ("95%", most_ms), ("all", all_ms)].into_iter();
        let times =
            times.filter_map(|(who, ms)| Some(format!("{who} after {}", seconds(self.since_publish(ms?)))));
        let (times, origin) =
            (Vec::from_iter(times), if self.trainer.is_some() { "publish" } else { "the commit" });
        let mut text = match (self.gap, replicas + died) {
            (Some(gap), _) => return format!("unknown: {}", gap.explain()),
            (None, 0) => return "no replica was waiting for it at the commit".into(),
            _ => format!("{serving} of {replicas} replicas"),
        };
        if !times.is_empty() {
            text += &format!(": {}, from {origin}", times.join(", "));
        }
        if died > 0 { format!("{text}; {died} more died first") } else { text }
    }
}

/// A replica that has ended without closing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Death {
    /// Its name.
    pub name: String,
    /// The host of its first rank to end.
    pub host: String,
    /// Whether it was only the follower, whose engine may live.
    pub is_follower: bool,
    /// The last version that it had.
    pub version: Option<u64>,
    /// How it ended.
    pub absence: Absence,
    /// How long ago.
    pub age_ms: u64,
}

/// What the leader knows of one model's last syncs.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ModelTrace {
    /// The model.
    pub model: String,
    /// Its readers that need attention most, as last reported. They come only with the history.
    pub readers: Option<Fleet>,
    /// For how long this leader has led. It knows of no death before that.
    pub led_for_ms: u64,
    /// The one that was asked for, and then any others, newest first.
    pub syncs: Vec<SyncTrace>,
    /// The last replicas to die, latest first.
    pub deaths: Vec<Death>,
    /// How many have died in the last ten minutes.
    pub recent_deaths: u64,
}

/// A duration for people to read.
pub fn seconds(ms: u64) -> String {
    format!("{:.2} s", ms as f64 / 1000.0)
}
