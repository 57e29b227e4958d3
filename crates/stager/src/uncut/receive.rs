//! Receiving an extent or its deltas uncut.

use std::sync::Arc;

use bytes::Bytes;
use reshard_base::{Error, Result};
use reshard_memory::Pool;
use reshard_plan::{CHUNK_BYTES, Layout};
use reshard_session::{PeerCall, unexpected_answer};
use reshard_source::Resident;
use reshard_wire::{
    Located, Seal,
    message::{Head, Hop},
};

/// An extent or its deltas, as they came and checked.
pub enum Uncut {
    /// Oldest first, with the seals that they lead to.
    Deltas(Vec<(Hop, Bytes)>, Vec<Seal>),
    /// The extent's bytes.
    Whole(Resident),
}

impl Uncut {
    /// Reads the bytes that follow `head`. A whole extent goes into a buffer of `pool`.
    pub(crate) async fn read(
        call: &mut PeerCall,
        of: (&Layout, &Located),
        head: Head,
        pool: &Arc<Pool>,
    ) -> Result<Self> {
        match head {
            Head::Hops(hops, seals) => Ok(Self::Deltas(read_deltas(call, of, hops).await?, seals)),
            Head::Extent(seal) => read_whole(call, of, &seal, pool).await.map(Self::Whole),
            _ => Err(unexpected_answer()),
        }
    }

    pub(crate) fn bytes(&self) -> u64 {
        match self {
            Self::Deltas(deltas, _) => deltas.iter().map(|(_, delta)| delta.len() as u64).sum(),
            Self::Whole(whole) => whole.seal().len.into(),
        }
    }
}

/// The bytes that follow these hops, unless they are too many for their extent.
pub(crate) fn bytes_of_deltas(hops: &[Hop], extent_len: u64) -> Result<u64> {
    let bytes = hops.iter().map(|hop| u64::from(hop.len)).sum();
    if bytes > extent_len + CHUNK_BYTES as u64 {
        return Err(Error::unavailable("the deltas are longer than their extent"));
    }
    Ok(bytes)
}

/// Reads deltas, and checks each against its writer's checksum.
async fn read_deltas(
    call: &mut PeerCall,
    (layout, extent): (&Layout, &Located),
    hops: Vec<Hop>,
) -> Result<Vec<(Hop, Bytes)>> {
    bytes_of_deltas(&hops, layout.extent(extent.index).len)?;
    let mut deltas = Vec::new();
    for hop in hops {
        let delta = call.read_new(hop.len as usize).await?;
        if !hop.matches(&delta) {
            return Err(Error::unavailable("a delta is not what its writer sent"));
        }
        deltas.push((hop, delta.into()));
    }
    Ok(deltas)
}

/// Reads an extent, and checks it against its digest.
pub(crate) async fn read_whole(
    call: &mut PeerCall,
    (layout, extent): (&Layout, &Located),
    seal: &Seal,
    pool: &Arc<Pool>,
) -> Result<Resident> {
    let len = layout.extent(extent.index).len as usize;
    if seal.digest() != extent.digest || seal.len as usize != len {
        return Err(Error::unavailable("another extent came than was asked for"));
    }
    // Few sizes, so that buffers are reused.
    let mut buffer = pool.take(len.next_power_of_two())?;
    for (number, chunk) in buffer[..len].chunks_mut(CHUNK_BYTES).enumerate() {
        call.read_payload(chunk).await?;
        if !seal.matches(number, chunk) {
            return Err(Error::unavailable("the extent's checksum is wrong"));
        }
    }
    Ok(Resident::new(seal.clone(), buffer.into()))
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use reshard_memory::Budget;
    use reshard_net::{Address, Endpoint, Lane, Url};
    use reshard_plan::{DType, Declaration, Shard};
    use reshard_wire::ExtentId;

    use super::*;

    /// Owners and keepers check their bytes again when they serve them, but a rescue doesn't.
    #[tokio::test]
    async fn an_extent_that_its_sender_has_damaged_is_refused() {
        let sound = vec![7; CHUNK_BYTES + 100];
        let shards = [Shard::whole("w", DType::U8, &[sound.len() as u64])];
        let layout = Layout::seal(&[Declaration::new(&shards, &[], 1).unwrap()]).unwrap();
        let seal = Seal::of(ExtentId { publish: Default::default(), index: 0 }, &sound);
        let extent = Located { index: 0, digest: seal.digest(), sources: Arc::default(), is_delta: false };
        let pool = Pool::new(Budget::new("a test", u64::MAX), false);
        let endpoint = Endpoint::new(&Url::create(vec![], false)).unwrap();
        let listener = endpoint.listen(&Address::Tcp("127.0.0.1:0".into())).await.unwrap();
        for flip in [0, 1] {
            let mut bytes = sound.clone();
            bytes[CHUNK_BYTES + 50] ^= flip;
            let send = async {
                let mut connection = listener.accept().await?.greet().await?.establish().await?;
                connection.send_with(&(), &bytes).await.map(|()| connection)
            };
            let read = async {
                let mut connection =
                    endpoint.connect(&listener.address(), Lane::Data, Duration::from_secs(60)).await?;
                connection.recv::<()>().await?;
                read_whole(&mut PeerCall::over(connection), (&layout, &extent), &seal, &pool).await
            };
            let (sent, read) = tokio::join!(send, read);
            sent.unwrap();
            let refusal = Error::unavailable("the extent's checksum is wrong");
            assert_eq!(read.map(|it| *it == *sound), if flip == 0 { Ok(true) } else { Err(refusal) });
        }
    }
}
