//! `reshard follow`.

use std::num::NonZeroU32;

use reshard_base::Result;
use reshard_client::Selector;
use reshard_follow::{DEFAULT_MAX_BEHIND, Follower, Options, Running};
use tokio::sync::OnceCell;

use crate::{
    client::{Client, parse_selector},
    logs, runtime,
};

#[derive(clap::Args)]
pub struct FollowArgs {
    model: String,
    /// The replica's own address, such as http://127.0.0.1:8000
    #[arg(long, value_name = "URL")]
    engine: String,
    /// Follow this pin, and not the newest version
    #[arg(long, value_name = "NAME")]
    pin: Option<String>,
    /// The version or pin that the engine's checkpoint probably equals, so that it pulls only the changes since
    #[arg(long, value_name = "VERSION", value_parser = parse_selector)]
    assume: Option<Selector>,
    /// What `reshard readers` lists the replica as
    #[arg(long)]
    name: Option<String>,
    /// The replica is unready once it has missed more versions than this
    #[arg(long, value_name = "VERSIONS", default_value_t = DEFAULT_MAX_BEHIND)]
    max_behind: usize,
    /// Take turns with the other followers of this model, pin and site, so that only so many pause at once
    #[arg(long, value_name = "REPLICAS")]
    max_paused: Option<NonZeroU32>,
    /// Whether running requests recompute their KV cache with a new version, keep it, or finish first
    #[arg(long, value_name = "recompute|keep|finish", default_value = "recompute")]
    running: Running,
    #[command(flatten)]
    client: Client,
}

pub async fn follow(args: FollowArgs) -> Result<()> {
    let FollowArgs { model, engine, pin, assume, name, max_behind, max_paused, running, client } = args;
    logs::start("warn,reshard_follow=info", client.format.json);
    let timeout = client.bulk_timeout();
    let follower = Follower::new(Options {
        model,
        pin,
        engine,
        assume,
        name,
        max_behind,
        max_paused,
        running,
        timeout,
    })?;
    let store = OnceCell::new();
    let connect = || async { store.get_or_try_init(|| client.connect_as("follower")).await.cloned() };
    let outcome = follower.run(connect, runtime::stop_signal()?).await;
    if let Some(store) = store.get() {
        store.close(reshard_base::timing::PATIENCE).await;
    }
    outcome
}
