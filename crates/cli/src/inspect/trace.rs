//! `reshard trace`, and the same timeline as `show` prints it.

use std::{path::PathBuf, time::Duration};

use reshard_base::{Error, ErrorKind, Result};
use reshard_client::{Selector, Store};
use reshard_wire::{Phase, ReplicaTrace, SyncTrace, seconds};
use serde_json::{Value, json};

use crate::{
    client::{Client, VersionArg},
    files, output,
};

/// How many of the slowest replicas the text lists.
const SHOWN_REPLICAS: usize = 5;
/// The most characters of a model's name in the default name of the file.
const FILE_NAME_CHARS: usize = 64;

#[derive(clap::Args)]
#[command(mut_arg("version", |arg| arg.help("A version's number, step:N or a pin's name [default: the newest]")))]
pub struct TraceArgs {
    /// The model
    model: String,
    #[command(flatten)]
    version: VersionArg,
    /// The file to write, which ui.perfetto.dev opens [default: MODEL-VERSION.trace.json]
    #[arg(long, value_name = "FILE")]
    out: Option<PathBuf>,
    #[command(flatten)]
    client: Client,
}

pub async fn trace(TraceArgs { model, version, out, client }: TraceArgs) -> Result<()> {
    let (store, timeout) = (client.connect().await?, client.timeout());
    let number = match version.selector() {
        None => None,
        Some(selector) => Some(number_of(&store, &model, selector, timeout).await?),
    };
    let sync = store.trace(&model, number, u32::MAX, timeout).await?.syncs.pop();
    let sync = sync.ok_or_else(|| Error::not_found(format!("model {model:?} has no version yet")))?;
    let plain = |it: char| if it.is_ascii_alphanumeric() { it } else { '-' };
    let stem = String::from_iter(model.chars().take(FILE_NAME_CHARS).map(plain));
    let by_default = format!("{}-{}", stem.trim_end_matches('-'), sync.sync.version);
    let out = out.unwrap_or_else(|| format!("{}.trace.json", by_default.trim_start_matches('-')).into());
    files::write_private(&out, &super::perfetto::document(&sync).to_string())?;

    let mut json = timeline_json(&sync);
    (json["model"], json["version"], json["step"]) =
        (json!(model), json!(sync.sync.version), json!(sync.step));
    json["file"] = json!(out.to_string_lossy());
    client.format.print(json, || {
        let head = [("version", sync.sync.version.to_string()), ("step", output::list(sync.step))];
        let file = ("file", format!("{}; open it at ui.perfetto.dev", out.display()));
        let fields = head.into_iter().chain(timeline_fields(&sync)).chain([file]);
        let mut parts = vec![output::table(fields.map(|(name, value)| [name.to_owned(), value]))];
        parts.extend(replicas_table(&sync, SHOWN_REPLICAS));
        parts.join("\n")
    })
}

/// The leader remembers the syncs of versions that have been deleted, so their numbers and steps are still of use.
async fn number_of(store: &Store, model: &str, selector: Selector, timeout: Duration) -> Result<u64> {
    if let Selector::Number(number) = selector {
        return Ok(number);
    }
    match (store.info(model, selector.clone(), timeout).await, selector) {
        (Err(error), Selector::Step(step)) if error.kind == ErrorKind::NotFound => {
            let syncs = store.trace_history(model, timeout).await?.syncs.into_iter();
            match Vec::from_iter(syncs.filter(|it| it.step == Some(step)).map(|it| it.sync.version))[..] {
                [] => Err(error),
                [number] => Ok(number),
                ref numbers => Err(Error::conflict(format!(
                    "versions {} of model {model:?} had step {step}; give one of those numbers",
                    output::list(numbers)
                ))),
            }
        }
        (info, _) => Ok(info?.version.number),
    }
}

/// The lines that sum a sync up.
pub(super) fn timeline_fields(sync: &SyncTrace) -> Vec<(&'static str, String)> {
    let trainer = sync.trainer.as_ref().map(|trainer| {
        let (blocked, lead) = (seconds(trainer.blocked_ms), seconds(trainer.lead_ms));
        ("trainer", format!("blocked for {blocked}; committed {lead} after publish"))
    });
    let slowest = sync.slowest().map(|it| ("slowest", format!("{}: {}", it.name, it.cause())));
    trainer.into_iter().chain([("serving", sync.explain_serving())]).chain(slowest).collect()
}

pub(super) fn replicas_table(sync: &SyncTrace, shown: usize) -> Option<String> {
    let rows = sync.replicas.iter().take(shown).map(|replica| {
        let spent = |phase| replica.spent_ms(phase).map(seconds);
        let [unasked, staging, waiting, paused] =
            [Phase::Unasked, Phase::Staging, Phase::Waiting, Phase::Paused].map(|it| output::list(spent(it)));
        let token = output::list(spent(Phase::Recomputing).or(spent(Phase::Idle)));
        [
            replica.label(),
            replica.host.clone(),
            unasked,
            staging,
            waiting,
            paused,
            token,
            sync.explain_outcome(replica),
            replica.cause(),
        ]
    });
    let headings = [
        "SLOWEST REPLICA",
        "HOST",
        "UNASKED",
        "STAGING",
        "WAITING",
        "PAUSED",
        "FIRST TOKEN",
        "SERVED AFTER",
        "CAUSE",
    ];
    let more = match sync.replica_count.saturating_sub(sync.replicas.len().min(shown) as u64) {
        0 => String::new(),
        more => format!("and {more} more\n"),
    };
    (!sync.replicas.is_empty()).then(|| output::headed(headings, rows) + &more)
}

pub(super) fn timeline_json(sync: &SyncTrace) -> Value {
    let replica = |replica: &ReplicaTrace| {
        let mut json = json!(replica);
        let spans = replica.spans().into_iter();
        json["phases"] = spans.map(|(phase, from, to)| (phase.name(), json!(to - from))).collect();
        (json["phase"], json["cause"]) = (json!(replica.delay().0), json!(replica.cause()));
        json
    };
    json!({
        "gap": sync.gap,
        "trainer": sync.trainer,
        "serving": sync.serving,
        "replica_count": sync.replica_count,
        "replicas": sync.replicas.iter().map(replica).collect::<Value>(),
    })
}
