//! `reshard show`.

use reshard_base::Result;
use reshard_client::{Info, Layout, Selector, TensorInfo};
use reshard_hf::file_in;
use reshard_wire::{ClusterStatus, HostReport, SyncReport, SyncTrace, seconds};
use serde::Serialize;
use serde_json::{
    Value, json,
    value::{RawValue, to_raw_value},
};

use super::{
    footprint_cells,
    trace::{replicas_table, timeline_fields, timeline_json},
    version_json,
};
use crate::{
    client::{Client, VersionArg},
    output,
};

/// How many tensors the text lists without `--all`.
const SHOWN_TENSORS: usize = 20;
/// How many of the slowest replicas `--all` and `--json` list. `reshard trace` has the rest.
const LISTED_REPLICAS: u32 = 128;
/// How many of the slowest replicas and hosts the text lists.
const SHOWN_HOSTS: usize = 5;
/// How many of the model's last syncs it lists.
const SHOWN_SYNCS: usize = 5;

#[derive(clap::Args)]
#[command(mut_arg("version", |arg| arg.help("A version's number, a pin's name or step:N [default: the latest]")))]
pub struct ShowArgs {
    /// The model
    model: String,
    #[command(flatten)]
    version: VersionArg,
    /// List every tensor, and more replicas, hosts and syncs, as --json does
    #[arg(long)]
    all: bool,
    #[command(flatten)]
    client: Client,
}

/// One store's part of a version.
#[derive(Serialize)]
struct Holder {
    id: String,
    address: String,
    host: Option<String>,
    alive: bool,
    extents: u64,
    bytes: u64,
}

/// What `--json` prints.
#[derive(Serialize)]
struct Shown {
    #[serde(flatten)]
    json: Value,
    /// The meta stays as it was written, since parsing a number can change it.
    meta: Option<Box<RawValue>>,
}

pub async fn show(args: ShowArgs) -> Result<()> {
    let (store, timeout) = (args.client.connect().await?, args.client.timeout());
    let selector = args.version.selector().unwrap_or(Selector::Latest);
    let info = store.info(&args.model, selector, timeout).await?;
    let (status, sync, history, mut trace) = tokio::try_join!(
        store.status(timeout),
        store.sync_report(&info.version, timeout),
        store.sync_history(&args.model, timeout),
        store.trace(&args.model, Some(info.version.number), LISTED_REPLICAS, timeout)
    )?;
    let timeline = trace.syncs.pop();
    let holders = holders(&info, &status);

    let tensors = weights(&info.layout).map(|tensor| {
        json!({ "name": tensor.name, "dtype": tensor.dtype.name(), "shape": tensor.shape, "alias_of": tensor.alias_of })
    });
    let mut json = version_json(&info.version);
    json["model"] = json!(args.model);
    json["world_size"] = json!(info.layout.world_size());
    json["extents"] = json!(info.layout.extent_count());
    json["stores"] = json!(holders);
    json["sync"] = json!(sync.as_ref().map(|sync| sync_json(sync, &status)));
    json["timeline"] = json!(timeline.as_ref().map(timeline_json));
    json["deaths"] = json!(trace.deaths);
    json["history"] = history.iter().map(history_json).collect::<Value>();
    json["tensors"] = tensors.collect::<Value>();
    json["files"] = json!(files(&info.layout));
    let meta = info.version.meta.as_ref().map(|text| {
        RawValue::from_string(text.clone()).unwrap_or_else(|_| to_raw_value(text).expect("it is a string"))
    });
    args.client.format.print(Shown { json, meta }, || {
        let [hosts, syncs, tensors] =
            if args.all { [usize::MAX; 3] } else { [SHOWN_HOSTS, SHOWN_SYNCS, SHOWN_TENSORS] };
        let mut parts = vec![summary(&args.model, &info, sync.as_ref(), timeline.as_ref())];
        parts.extend(timeline.and_then(|timeline| replicas_table(&timeline, hosts)));
        parts.extend(sync.filter(|sync| sync.host_count > 0).map(|sync| hosts_table(&sync, &status, hosts)));
        parts.extend((history.len() > 1).then(|| history_table(&history, syncs)));
        parts.extend([holders_table(&holders), tensors_table(&info, tensors)]);
        parts.join("\n")
    })
}

fn holders(Info { layout, manifest, .. }: &Info, status: &ClusterStatus) -> Vec<Holder> {
    let mut holders: Vec<Holder> = (manifest.stores.iter())
        .map(|peer| {
            let node = status.nodes.iter().find(|node| node.id == peer.id);
            let (host, alive) = (node.map(|node| node.host.clone()), node.is_some_and(|node| node.alive));
            Holder {
                id: peer.id.to_string(),
                address: peer.address.clone(),
                host,
                alive,
                extents: 0,
                bytes: 0,
            }
        })
        .collect();
    for extent in manifest.extents.iter().filter(|extent| extent.index < layout.extent_count()) {
        for index in extent.holders {
            if let Some(holder) = holders.get_mut(index as usize) {
                holder.extents += 1;
                holder.bytes += layout.extent(extent.index).len;
            }
        }
    }
    holders.sort_by_cached_key(|holder| holder.host.clone().map(|host| (host.len(), host)));
    holders
}

fn summary(
    model: &str,
    Info { version, layout, .. }: &Info,
    sync: Option<&SyncReport>,
    timeline: Option<&SyncTrace>,
) -> String {
    let (tensors, ranks, extents) = (weights(layout).count(), layout.world_size(), layout.extent_count());
    let [changed, stored] = footprint_cells(version.footprint);
    let fields = [
        ("model", model.to_owned()),
        ("version", version.number.to_string()),
        ("step", output::list(version.step)),
        ("committed", output::time(version.time_ms)),
        ("run", version.run.clone()),
        ("pins", output::list(&version.pins)),
        ("meta", output::list(&version.meta)),
        ("files", output::list(files(layout))),
        ("size", format!("{}, twice, durability {}", output::size(version.bytes), version.durability)),
        ("state", version.state.name().into()),
        ("changed", changed),
        ("stored", stored),
        (
            "layout",
            format!("{} (tensors: {tensors}, writer ranks: {ranks}, extents: {extents})", version.layout),
        ),
    ];
    let archive = version.archive.map(|state| ("archive", state.name().into()));
    let publish = sync.and_then(|sync| sync.publishing).map(|report| {
        let (duration, behind) = (seconds(report.duration_ms), seconds(report.last_rank_behind_ms));
        let last = format!("rank {} came last, {behind} after the median", report.last_rank);
        ("publish", format!("{duration} from the first stored extent to the commit; {last}"))
    });
    let readers = sync.filter(|sync| sync.host_count > 0).map(|sync| {
        let (stores, relays) = (output::size(sync.store_bytes), output::size(sync.relay_bytes));
        let wait = format!("median wait {}", seconds(sync.median_wait_ms));
        ("reader hosts", format!("{}, {wait}; stores sent {stores} and relays {relays}", sync.host_count))
    });
    output::table(
        fields
            .into_iter()
            .chain(archive)
            .chain(publish)
            .chain(readers)
            .chain(timeline.into_iter().flat_map(timeline_fields))
            .map(|(name, value)| [name.to_owned(), value]),
    )
}

/// The report with each source named, in place of its key.
fn sync_json(sync: &SyncReport, status: &ClusterStatus) -> Value {
    let mut json = json!(sync);
    for (at, host) in sync.slowest.iter().enumerate() {
        let sources = host.staging.sources.iter().map(|share| {
            let host = status.source(share.key).map(|node| &node.host);
            json!({ "host": host, "bytes": share.bytes, "failed": share.failed })
        });
        json["slowest"][at]["staging"]["sources"] = sources.collect();
    }
    json
}

fn history_json(sync: &SyncReport) -> Value {
    json!({
        "version": sync.version,
        "changed_fraction": sync.footprint.and_then(|it| it.changed_fraction()),
        "stored_bytes": sync.footprint.map(|it| it.stored_bytes),
        "hosts": sync.host_count,
        "received_bytes": sync.store_bytes.saturating_add(sync.relay_bytes),
        "whole_hosts": sync.whole_hosts,
    })
}

fn history_table(history: &[SyncReport], shown: usize) -> String {
    let rows = history.iter().take(shown).map(|sync| {
        let [changed, stored] = footprint_cells(sync.footprint);
        let received = output::size(sync.store_bytes.saturating_add(sync.relay_bytes));
        let whole = output::list(Some(sync.explain_whole_reads()).filter(|it| !it.is_empty()));
        [sync.version.to_string(), changed, stored, sync.host_count.to_string(), received, whole]
    });
    output::headed(["LAST SYNCS", "CHANGED", "STORED", "HOSTS", "RECEIVED", "HOSTS THAT READ IT WHOLE"], rows)
}

fn hosts_table(sync: &SyncReport, status: &ClusterStatus, shown: usize) -> String {
    let rows = sync.slowest.iter().take(shown).map(|HostReport { host, staging, whole_reason, .. }| {
        [
            host.clone(),
            seconds(staging.wait_ms),
            output::size(staging.needed_bytes),
            output::size(staging.store_bytes),
            output::size(staging.relay_bytes),
            output::list(
                status
                    .explain(staging)
                    .into_iter()
                    .chain(whole_reason.as_ref().map(|it| format!("whole: {it}"))),
            ),
        ]
    });
    output::headed(["SLOWEST HOST", "WAITED", "NEEDED", "FROM STORES", "FROM RELAYS", "NOTES"], rows)
}

fn holders_table(holders: &[Holder]) -> String {
    let rows = holders.iter().map(|holder| {
        [
            holder.id.clone(),
            holder.address.clone(),
            output::list(&holder.host),
            if holder.alive { "up" } else { "DOWN" }.into(),
            holder.extents.to_string(),
            output::size(holder.bytes),
        ]
    });
    output::headed(["STORE", "ADDRESS", "HOST", "STATE", "EXTENTS", "SIZE"], rows)
}

fn weights(layout: &Layout) -> impl Iterator<Item = TensorInfo<'_>> {
    layout.tensors().filter(|tensor| file_in(tensor.name).is_none())
}

fn files(layout: &Layout) -> Vec<&str> {
    layout.tensors().filter_map(|tensor| file_in(tensor.name)).collect()
}

fn tensors_table(info: &Info, shown: usize) -> String {
    let rows = weights(&info.layout).take(shown).map(|tensor| {
        let alias = tensor.alias_of.map(|target| format!(", alias of {target}")).unwrap_or_default();
        [tensor.name.to_owned(), tensor.dtype.to_string(), format!("{:?}{alias}", tensor.shape)]
    });
    let table = output::headed(["TENSOR", "DTYPE", "SHAPE"], rows);
    match weights(&info.layout).count().saturating_sub(shown) {
        0 => table,
        more => format!("{table}and {more} more, which --all lists\n"),
    }
}
