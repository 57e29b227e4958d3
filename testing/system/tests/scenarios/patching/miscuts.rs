//! A node that hands over wrong patches, as a bug in cutting or relaying would.

use std::{ops::Deref, sync::Arc};

use reshard_base::{Error, Hash, Result};
use reshard_client::{ConnectOptions, Selector, Store};
use reshard_memory::{Budget, Pool};
use reshard_net::{Address, Connection, Endpoint};
use reshard_plan::Demand;
use reshard_session::{Lease, Session};
use reshard_stager::Stagings;
use reshard_wire::message::{Basis, DataRequest, LocalRequest, LocalResponse, Patch, Shapes};

use super::job::{Cost::*, *};
use crate::{
    common::{WAIT, tensors::shards},
    rig::*,
};

type Mistake = fn(&mut [Patch]);

fn cuts(patch: &mut Patch) -> &mut Vec<impl Clone + Deref<Target = [u8]> + From<Vec<u8>>> {
    let Patch::Cuts(cuts) = patch else { panic!("a sparse step came whole") };
    cuts
}

/// The node leaves out one patch, so that the reader has only the one to version 2 that it was sent while it waited.
const ONLY_AHEAD: &str = "a patch that came ahead leads elsewhere";

/// Each with what it may cost the reader. The reader is two versions behind.
const MISTAKES: [(&str, Mistake, Cost); 7] = [
    (ONLY_AHEAD, |_| {}, Little),
    ("a hop is missing", |patches| drop(cuts(&mut patches[3]).pop()), Little),
    ("a hop is doubled", |patches| cuts(&mut patches[3]).extend_from_within(..1), Little),
    ("two extents' patches are swapped", |patches| patches.swap(3, 4), Little),
    (
        "a bit is flipped",
        |patches| {
            let cut = &mut cuts(&mut patches[3])[0];
            let mut bytes = cut.to_vec();
            bytes[cut.len() / 2] ^= 4;
            *cut = bytes.into();
        },
        Little,
    ),
    ("a whole piece is too short", |patches| patches[3] = Patch::Whole(vec![0; 8].into()), Little),
    ("all hops are missing", |patches| patches.fill(Patch::Cuts(Vec::new())), Whole),
];

/// The byte order of the view, and its patches to a held version.
async fn cut(
    session: &Arc<Session>,
    view: &Demand,
    basis: Option<Basis>,
    lease: &Lease,
) -> Result<(Hash, Vec<(u32, Hash)>, Vec<Patch>)> {
    let layout = session.layout(lease.resolved.version.layout, None).await?;
    let stages = Stagings::new(session.clone(), MODEL, Pool::new(Budget::new("nothing", 0), false));
    let cut = stages
        .patches(view, basis, (lease.id(), &Selector::Latest), &lease.resolved, &layout)
        .await?
        .unwrap();
    let with_digest = |(at, patch)| ((at, lease.resolved.manifest.extents[at as usize].digest), patch);
    let (extents, patches) = cut.patches.into_iter().map(with_digest).unzip();
    Ok((cut.order, extents, patches))
}

async fn send(
    connection: &mut Connection,
    mut extents: Vec<(u32, Hash)>,
    mut patches: Vec<Patch>,
) -> Result<()> {
    extents.reverse();
    patches.reverse();
    let (shapes, body) = Shapes::join(&patches);
    let patches = LocalResponse::Patches { extents, shapes, sum: reshard_base::checksum(&body) };
    connection.send_with(&Ok::<_, Error>(patches), &body).await
}

/// Serves one of a reader's connections. It refuses to stage whole versions, so the reader pulls those itself.
async fn serve(
    mut connection: Connection,
    session: Arc<Session>,
    view: Demand,
    (name, mistake): (&str, Mistake),
) -> Result<()> {
    let mut lease = None;
    while let Some(DataRequest::Local(request)) = connection.next_request::<DataRequest>().await? {
        let response = match request {
            LocalRequest::Hold { selector, waiter, .. } => {
                if let Some(basis) = waiter.and_then(|waiter| waiter.basis).filter(|_| name == ONLY_AHEAD) {
                    let other = Lease::take(&session, MODEL, Selector::Number(2)).await?;
                    let (_, extents, patches) = cut(&session, &view, Some(basis), &other).await?;
                    send(&mut connection, extents, patches).await?;
                }
                let lease = lease.insert(Lease::take(&session, MODEL, selector).await?);
                Ok(LocalResponse::Held {
                    hold: lease.id(),
                    version: lease.resolved.version.clone(),
                    claim: 0,
                })
            }
            LocalRequest::Stage { basis: None, .. } => Err(Error::unavailable("this node has only patches")),
            LocalRequest::Stage { basis, .. } => {
                let lease = lease.as_ref().unwrap();
                let (order, mut extents, mut patches) = cut(&session, &view, basis, lease).await?;
                mistake(&mut patches);
                if name == ONLY_AHEAD {
                    extents.pop().zip(patches.pop()).unwrap();
                }
                let digests = lease.resolved.manifest.extents.iter().map(|entry| entry.digest).collect();
                connection.send(&Ok::<_, Error>(LocalResponse::Patching { order, digests })).await?;
                send(&mut connection, extents, patches).await?;
                Ok(LocalResponse::Done)
            }
            _ => Ok(LocalResponse::Done),
        };
        connection.send(&response).await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn wrong_patches_are_refused_and_their_pieces_pulled_whole() {
    let mut job = Job::launch(1, &[]).await;
    job.step().await;
    job.step().await;
    let (url, view) = (job.url().unwrap(), Demand::of(&shards(&columns(job.version(1)))).unwrap());
    for (number, (name, mistake, cost)) in MISTAKES.into_iter().enumerate() {
        let (socket, endpoint) = (job.folder().join(format!("{number}.sock")), Endpoint::new(url).unwrap());
        let listener = endpoint.listen(&Address::Unix(socket.clone())).await.unwrap();
        let (session, view) = (Session::new(endpoint, true, None), view.clone());
        tokio::spawn(async move {
            while let Ok(incoming) = listener.accept().await {
                let (session, view) = (session.clone(), view.clone());
                tokio::spawn(async move {
                    serve(incoming.greet().await?.establish().await?, session, view, (name, mistake)).await
                });
            }
        });
        for view in [columns as View, cast] {
            let options = ConnectOptions {
                url: Some(url.reveal()),
                socket: Some(socket.clone()),
                ..Default::default()
            };
            let mut worker =
                Worker::on(&job, Store::connect(options, WAIT).await.unwrap(), false, view).await;
            worker.fetch(&job, 1).await;
            let staged = worker.stage(3).await;
            assert_eq!(staged.is_patches(), cost == Little, "{name}");
            assert_eq!(worker.apply(&job, &staged).await, cost, "{name}");
        }
    }
}
