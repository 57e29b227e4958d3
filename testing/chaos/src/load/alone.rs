//! `reshard-chaos --load`: one machine's part of the clients, against a cluster that somebody else breaks.

use std::{
    path::Path,
    thread::sleep,
    time::{Duration, Instant},
};

use reshard_base::Result;
use reshard_client::{ConnectOptions, Store};

use super::{Crew, RECOVER_WITHIN, TEND_EVERY, TIMEOUT, Troupe, configure, connect};
use crate::{
    ChaosArgs,
    args::Share,
    record::{Clock, Event, Recorder},
};

pub fn alone(args: &ChaosArgs, seed: u64, out: &Path) -> Result<()> {
    let (url, runtime) = (args.url.clone().unwrap_or_default(), crate::runtime()?);
    let options = ConnectOptions { url: Some(url.clone()), no_node: true, ..Default::default() };
    let store = runtime.block_on(connect(options, RECOVER_WITHIN))?;
    runtime.block_on(configure(store.clone()))?;
    let command_on = |_host| {
        let mut command = reshard_kit::command(&crate::tool())?;
        command.env("RESHARD_URL", &url);
        Ok(command)
    };
    let recorder = Recorder::create(out, "load", Clock::set_now())?;
    let mut crew = Crew::new(&recorder, out, seed, args.part, Troupe::Orderly, Box::new(command_on))?;
    tend(&mut crew, Duration::from_secs(args.seconds), |_| false)?;

    let since = recorder.now();
    crew.calm = true;
    tend(&mut crew, RECOVER_WITHIN, |crew| crew.idle_since(since).is_none())?;
    crew.idle_since(since).into_iter().try_for_each(|idle| recorder.write(since, Event::Stall(idle)))?;

    // The other parts' readers can't succeed without new versions from this part's trainers.
    tend(&mut crew, RECOVER_WITHIN, |_| runtime.block_on(all_are_done(&store, args.part)).unwrap_or(false))?;
    crew.dismiss();
    recorder.write_panics(out)
}

/// Keeps the clients running for `length`, or until `is_over`.
fn tend(crew: &mut Crew, length: Duration, is_over: impl Fn(&Crew) -> bool) -> Result<()> {
    let began = Instant::now();
    while began.elapsed() < length && !is_over(crew) {
        crew.tend()?;
        sleep(TEND_EVERY);
    }
    Ok(())
}

/// The parts share nothing but the cluster, so each says that it is done by making an empty model.
async fn all_are_done(store: &Store, share: Share) -> Result<bool> {
    let mark = |index| format!("chaos-done-{index}");
    let models = store.models(TIMEOUT).await?;
    let is_done = |index| models.iter().any(|model| model.name == mark(index));
    if !is_done(share.index) {
        store.configure(&mark(share.index), Some(1), None, None, TIMEOUT).await?;
    }
    Ok((0..share.count).all(is_done))
}
