//! `reshard status`.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use futures::future::join_all;
use reshard_base::{Error, ErrorKind, NodeId, Result};
use reshard_client::{Store, Url};
use reshard_wire::{
    ClusterStatus, NodeStatus, ParkedStatus, UnsavedStatus, limits::MAX_CATALOG_BYTES, list_ranks,
    risk_of_few_voters,
};
use serde::Serialize;
use serde_json::{Value, json};
use tokio::{
    net::TcpStream,
    time::{Instant, sleep, timeout},
};

use crate::{client::Client, init::FewVoters, output};

const CONNECTS_WITHIN: Duration = Duration::from_secs(2);
const POLL: Duration = Duration::from_millis(250);

#[derive(clap::Args)]
pub struct StatusArgs {
    /// Wait until what is committed is saved, and exit with 5 unless the cluster is healthy
    #[arg(long)]
    check: bool,
    /// The same, but only for what another node's restart could make worse, so a full store passes
    #[arg(long, conflicts_with = "check")]
    check_restart: bool,
    #[command(flatten)]
    few_voters: FewVoters,
    #[command(flatten)]
    client: Client,
}

pub async fn status(args: StatusArgs) -> Result<()> {
    let is_checked = args.check || args.check_restart;
    let failures_in = |status: &ClusterStatus, url: &Url| match args.check {
        true => Vec::from_iter(status.problems().into_iter().chain(unaccepted_risk(
            status,
            url,
            &args.few_voters,
        ))),
        false => status.obstacles_to_a_restart(),
    };
    let asked = async {
        let store = args.client.connect().await?;
        if !is_checked {
            return Ok((store.status(args.client.timeout()).await?, Vec::new(), Ok(())));
        }
        let matters = |it: &UnsavedStatus| args.check || !it.waits_for_room;
        let is_sound = |status: &ClusterStatus| failures_in(status, store.url()).is_empty();
        let (status, saved) = once_saved(&store, &args.client, Vec::new(), matters, is_sound).await?;
        let failures = failures_in(&status, store.url());
        Result::<_>::Ok((status, failures, saved))
    };
    let (status, failures, saved) = asked.await.map_err(|error| match error.kind {
        // A cluster that doesn't answer isn't healthy, and a script needs only one code for that.
        ErrorKind::Timeout if is_checked => Error::unavailable(error.message),
        _ => error,
    })?;
    let starting = starting_stores(&status).await;
    let health = if starting.is_empty() { status.health() } else { "unknown" };
    let problems = [starting, status.problems()].concat();
    let mut json = json!(status);
    json["health"] = json!(health);
    json["problems"] = json!(problems);
    json["risk"] = json!(risk(&status));
    // Ids are text, as the other commands take them, since many JSON readers round large numbers.
    json["nodes"] = status.nodes.iter().map(|node| with_id(node, node.id)).collect();
    json["voters"] = status.voters.iter().map(|voter| with_id(voter, voter.id)).collect();
    let parked = status.parked.iter();
    json["parked"] = parked
        .map(|it| json!({ "model": it.model, "id": it.publish.to_string(), "lost": it.is_lost }))
        .collect();
    json["revoked"] = status.revoked.iter().copied().map(output::id).collect();
    args.client.format.print(json, || {
        let mut parts = vec![summary(&status, health, &problems), nodes_table(&status)];
        parts.extend(status.nodes.iter().any(|node| !node.place.is_unnamed()).then(|| places_table(&status)));
        parts.extend((!status.sites.is_empty()).then(|| sites_table(&status)));
        parts.extend((!status.groups.is_empty()).then(|| groups_table(&status)));
        parts.extend((!status.holds.is_empty()).then(|| holds_table(&status)));
        parts.extend((!status.direct_reads.is_empty()).then(|| direct_table(&status)));
        let any_whole = status.nodes.iter().any(|node| !node.whole_reads.is_empty());
        parts.extend(any_whole.then(|| whole_table(&status)));
        parts.join("\n")
    })?;
    if !failures.is_empty() {
        let state = if problems.is_empty() { "at risk" } else { health };
        return Err(Error::unavailable(format!("the cluster is {state}: {}", failures.join("; "))));
    }
    saved.map_err(|error| Error::unavailable(error.message))
}

/// Waits for the versions that are unsaved now and that matter, for as long as `goes_on` says. Gives the last status, and what is
/// wrong with one of those or of the `earlier` ones: `Timeout` if it is still unsaved, and `Lost` if it never will be saved.
pub async fn once_saved(
    store: &Store,
    client: &Client,
    earlier: Vec<UnsavedStatus>,
    matters: impl Fn(&UnsavedStatus) -> bool,
    goes_on: impl Fn(&ClusterStatus) -> bool,
) -> Result<(ClusterStatus, Result<()>)> {
    let (began, mut status) = (Instant::now(), store.status(client.timeout()).await?);
    let name = |it: &UnsavedStatus| (it.model.clone(), it.version);
    let awaited = BTreeSet::from_iter(status.unsaved.iter().chain(&earlier).map(name));
    tracing::debug!("the check waits for {} versions", awaited.len());
    for model in BTreeSet::from_iter(status.unsaved.iter().map(|it| &it.model)) {
        store.start_saving(model, client.timeout()).await?;
    }
    while let Some(left) = status.unsaved.iter().find(|it| matters(it) && awaited.contains(&name(it))) {
        if !goes_on(&status) || began.elapsed() >= client.bulk_timeout() {
            let error = Error::timeout(left.to_string());
            return Ok((status, Err(error)));
        }
        sleep(POLL).await;
        status = store.status(client.timeout()).await?;
    }
    // A version that is no longer unsaved may be lost. One that awaits a dead rack mustn't hold up the drain of that rack.
    for (model, version) in awaited.difference(&status.unsaved.iter().map(name).collect()) {
        match store.wait_read_back(model, *version, client.timeout()).await {
            Err(error) if error.kind != ErrorKind::NotFound => return Ok((status, Err(error))),
            _ => {}
        }
    }
    Ok((status, Ok(())))
}

/// A store reports only once it has read its folder, which can take hours, but it listens from the start. Operators remove the
/// versions that are called unreadable, so this looks for such stores before that word is said.
async fn starting_stores(status: &ClusterStatus) -> Vec<String> {
    let is_silent = |store: &&NodeStatus| {
        store.store && !status.nodes.iter().any(|it| it.alive && it.address == store.address)
    };
    let look = async |NodeStatus { id, address, .. }: &NodeStatus| {
        timeout(CONNECTS_WITHIN, TcpStream::connect(address)).await.ok()?.ok()?;
        Some(format!(
            "store {id} at {address} listens but has yet to report, so it may have the missing copies; remove nothing \
             until it is up, or see its log"
        ))
    };
    let silent = status.nodes.iter().filter(|_| status.extents_with_no_copy > 0).filter(is_silent);
    join_all(silent.map(look)).await.into_iter().flatten().collect()
}

fn with_id(item: &impl Serialize, id: NodeId) -> Value {
    let mut json = json!(item);
    json["id"] = json!(id.to_string());
    json
}

/// A URL lists the voters that its cluster was founded with, and fewer than three only if somebody has accepted that.
fn unaccepted_risk(status: &ClusterStatus, url: &Url, flag: &FewVoters) -> Option<String> {
    let risk = risk(status).filter(|_| !flag.few_voters && voting(status) < url.addresses().len())?;
    Some(format!("{risk}, or accept that with --few-voters"))
}

fn voting(status: &ClusterStatus) -> usize {
    status.voters.iter().filter(|voter| voter.voting).count()
}

fn risk(status: &ClusterStatus) -> Option<String> {
    let risk = risk_of_few_voters(voting(status))?;
    Some(format!("{risk}; have three or five nodes run with --voter"))
}

fn summary(status: &ClusterStatus, health: &str, problems: &[String]) -> String {
    let (one, none) = (status.extents_with_one_copy, status.extents_with_no_copy);
    let two = status.extents_with_two_copies();
    let leader = status.voters.iter().find(|voter| voter.leader).map(|voter| &voter.address);
    let mut fields = vec![("health", health.to_owned())];
    fields.extend(problems.iter().map(|problem| ("problem", problem.clone())));
    fields.extend(risk(status).map(|risk| ("risk", risk)));
    fields.push(("catalog", format!("{} voters, led by {}", status.voters.len(), output::list(leader))));
    // A credential for some models isn't told the size.
    if status.catalog_bytes > 0 {
        fields.push((
            "its size",
            format!("{} of {}", output::size(status.catalog_bytes), output::size(MAX_CATALOG_BYTES)),
        ));
    }
    fields.push(("features", format!("level {}", status.feature_level.0)));
    if status.numbers_above > 0 {
        fields
            .push(("numbers", format!("go on above {}, since a majority was forced", status.numbers_above)));
    }
    fields.extend(status.parked.iter().map(|ParkedStatus { model, publish, .. }| {
        ("parked", format!("commit {publish} of {model:?} awaits `reshard promote` or `reshard discard`"))
    }));
    fields.extend(status.unsaved.iter().map(|version| ("unsaved", version.to_string())));
    fields.extend(status.lost.iter().map(|(model, number)| {
        (
            "lost",
            format!("version {number}, the latest of {model:?}, was never saved; publish again, or revert"),
        )
    }));
    let mut extents = format!("{two} with two copies, {one} with one, {none} with none");
    if status.extents_unreported > 0 {
        extents += &format!(", {} not reported", status.extents_unreported);
    }
    fields.push(("extents", extents));
    fields.push(("repair", format!("{} copies under way", status.repairs_running)));
    if status.copies_moving > 0 {
        fields.push(("levelling", format!("{} copies to move or to free", status.copies_moving)));
    }
    fields.extend(status.archives.iter().map(|archive| ("archive", crate::archive::describe(archive))));
    if !status.revoked.is_empty() {
        fields.push(("revoked", output::list(status.revoked.iter().copied().map(output::id))));
    }
    output::table(fields.into_iter().map(|(name, value)| [name.to_owned(), value]))
}

fn nodes_table(status: &ClusterStatus) -> String {
    let mut nodes: Vec<_> = status.nodes.iter().collect();
    nodes.sort_by_key(|node| (!node.store, node.host.len(), &node.host));
    let rows = nodes.into_iter().map(|node| {
        [
            node.id.to_string(),
            node.address.clone(),
            node.host.clone(),
            status.roles(node),
            node.state().into(),
            node.extents.to_string(),
            output::size(node.usage.disk_bytes),
            output::size(
                node.usage
                    .store_memory_bytes
                    .saturating_add(node.usage.stage_memory_bytes)
                    .saturating_add(node.usage.keep_memory_bytes),
            ),
            node.usage.readers.to_string(),
            node.version.as_deref().unwrap_or("unknown").into(),
        ]
    });
    output::headed(
        ["NODE", "ADDRESS", "HOST", "ROLES", "STATE", "EXTENTS", "DISK", "MEMORY", "READERS", "VERSION"],
        rows,
    )
}

fn places_table(status: &ClusterStatus) -> String {
    let mut hosts = BTreeMap::<_, BTreeSet<_>>::new();
    for node in &status.nodes {
        hosts.entry(&node.place).or_default().insert(&node.host);
    }
    let rows = hosts
        .into_iter()
        .map(|(place, hosts)| [output::list(&place.site), output::list(&place.rack), output::list(hosts)]);
    output::headed(["SITE", "RACK", "HOSTS"], rows)
}

fn sites_table(status: &ClusterStatus) -> String {
    let seconds = |ms: u64| format!("{:.1} s", ms as f64 / 1e3);
    let rows = status.sites.iter().map(|site| {
        [
            site.site.clone(),
            site.model.clone(),
            output::list(site.version.map(|it| it.to_string())),
            site.behind.to_string(),
            seconds(site.lag_ms),
            site.hosts.to_string(),
            seconds(site.slowest_wait_ms),
            output::size(site.crossed_bytes),
        ]
    });
    output::headed(["AT SITE", "MODEL", "VERSION", "BEHIND", "LAG", "HOSTS", "SLOWEST WAIT", "CROSSED"], rows)
}

fn groups_table(status: &ClusterStatus) -> String {
    let rows = status.groups.iter().map(|group| {
        let waiting = (!group.waiting_for.is_empty()).then(|| list_ranks(&group.waiting_for));
        [
            group.model.clone(),
            group.run.clone(),
            group.world_size.to_string(),
            group.phase.name().into(),
            output::list(waiting),
        ]
    });
    output::headed(["WRITERS OF", "RUN", "RANKS", "STATE", "WAITING FOR"], rows)
}

fn holds_table(status: &ClusterStatus) -> String {
    let rows = status.holds.iter().map(|hold| {
        let [version, holds, leases, without_node, silent] =
            [hold.version, hold.holds, hold.leases, hold.without_node, hold.silent]
                .map(|number| number.to_string());
        [hold.model.clone(), version, holds, leases, without_node, silent, output::list(&hold.silent_holders)]
    });
    output::headed(
        ["HELD MODEL", "VERSION", "HOLDS", "LEASES", "WITHOUT A NODE", "SILENT", "SILENT HOLDERS"],
        rows,
    )
}

fn whole_table(status: &ClusterStatus) -> String {
    let reads = status.nodes.iter().flat_map(|node| node.whole_reads.iter().map(move |read| (node, read)));
    let rows = reads.map(|(node, read)| {
        [node.host.clone(), read.model.clone(), read.version.to_string(), read.reason.clone()]
    });
    output::headed(["NOT PATCHED ON", "MODEL", "VERSION", "BECAUSE"], rows)
}

fn direct_table(status: &ClusterStatus) -> String {
    let rows = status.direct_reads.iter().map(|reads| {
        [reads.from.clone(), reads.model.clone(), reads.reads.to_string(), format!("{} s ago", reads.idle_s)]
    });
    output::headed(["READ WITHOUT A NODE FROM", "MODEL", "READS", "LAST"], rows)
}
