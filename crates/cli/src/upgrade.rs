//! `reshard upgrade`.

use reshard_base::{Release, Result};
use reshard_wire::UpgradeStatus;
use serde_json::{Value, json};

use crate::{client::Client, output};

#[derive(clap::Args)]
pub struct UpgradeArgs {
    /// Turn the new release's features on; no node or client can go back afterwards
    #[arg(long)]
    finish: bool,
    #[command(flatten)]
    client: Client,
}

pub async fn upgrade(UpgradeArgs { finish, client }: UpgradeArgs) -> Result<()> {
    let store = client.connect_as("reshard upgrade").await?;
    if finish {
        let status = store.finish_upgrade(client.timeout()).await?;
        return client.format.announce(to_json(&status), || verdict(&status));
    }
    let status = store.upgrade_status(client.timeout()).await?;
    client.format.print(to_json(&status), || format!("{}\n{}", table(&status), verdict(&status)))
}

fn to_json(status: &UpgradeStatus) -> Value {
    let nodes = status.nodes.iter().map(|it| {
        json!({
            "id": it.id.to_string(), "address": it.address, "voter": it.voter, "store": it.store, "alive": it.alive,
            "release": it.release,
        })
    });
    json!({
        "feature_level": status.feature_level,
        "goal": status.goal(),
        "obstacles": status.obstacles(),
        "nodes": nodes.collect::<Value>(),
        "clients": status.clients,
    })
}

fn table(status: &UpgradeStatus) -> String {
    let goal = status.goal();
    let row = |name: &str, role: String, release: Option<&Release>, is_alive: bool| {
        let state = match release {
            _ if !is_alive => "DOWN",
            Some(release) if !release.feature_levels.contains(goal) => "TO UPGRADE",
            _ => "ok",
        };
        let levels = output::list(release.map(|it| it.feature_levels));
        [name.into(), role, output::list(release.map(|it| &it.version)), levels, state.into()]
    };
    let nodes =
        status.nodes.iter().map(|it| row(&it.address, it.role().into(), it.release.as_ref(), it.alive));
    let clients =
        status.clients.iter().map(|it| row(&it.name, output::list(&it.roles), Some(&it.release), true));
    output::headed(["PROCESS", "ROLE", "RELEASE", "SUPPORTS", "STATE"], nodes.chain(clients))
}

fn verdict(status: &UpgradeStatus) -> String {
    let (level, goal) = (status.feature_level, status.goal());
    let next = match status.obstacles().len() {
        _ if goal == level => "No node supports a higher one.".into(),
        0 => format!("`reshard upgrade --finish` raises it to {goal}, after which nothing can go back."),
        _ if !status.silently_held.is_empty() => {
            format!("Level {goal} is waiting:\n  {}", status.obstacles().join("\n  "))
        }
        count => format!("Level {goal} is waiting for {count} of these processes."),
    };
    format!("The cluster is at feature level {level}. {next}")
}
