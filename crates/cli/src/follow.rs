//! `reshard follow`.

use std::{num::NonZeroU32, pin::pin, time::Duration};

use reshard_base::{
    Result,
    timing::{FOLLOWER_REPORTS_EVERY, PATIENCE},
};
use reshard_client::{Selector, Store};
use reshard_follow::{DEFAULT_MAX_BEHIND, Follower, Options, Running};
use tokio::sync::OnceCell;

use crate::{
    client::{Client, parse_selector},
    files, logs, runtime,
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
    let options = Options { model, pin, engine, assume, name, max_behind, max_paused, running, timeout };
    let mut stop = pin!(runtime::stop_signal()?);
    loop {
        let (follower, store, mut starts_over) = (Follower::new(options.clone())?, OnceCell::new(), false);
        let connect = || async { store.get_or_try_init(|| client.connect_as("follower")).await.cloned() };
        let end = async {
            tokio::select! {
                () = &mut stop => {}
                () = cluster_is_replaced(&follower, &store), if client.url().is_none() => starts_over = true,
            }
        };
        let outcome = follower.run(connect, end).await;
        if let Some(store) = store.get() {
            store.close(if starts_over { Duration::ZERO } else { PATIENCE }).await;
        }
        if !starts_over {
            return outcome;
        }
    }
}

/// For a follower that has found its cluster through `reshard up`: waits until that is away, and another has its place.
async fn cluster_is_replaced(follower: &Follower, store: &OnceCell<Store>) {
    loop {
        tokio::time::sleep(FOLLOWER_REPORTS_EVERY).await;
        let Some(store) = store.get().filter(|_| follower.is_cut_off()) else { continue };
        let announced = reshard_net::runtime_dir().and_then(|it| files::read_url(&it.join("up.url")));
        if announced.is_ok_and(|url| url.reveal() != store.url().reveal()) {
            return;
        }
    }
}
