//! Parcels for other sites. See `journal/thin-links.md`.
//!
//! Such a parcel may take minutes to leave. So it is copied, or coded, into memory that is counted for its site alone,
//! and from then on it holds no buffer, permit or turn that another site, a writer or a repair could be waiting for.

use std::sync::{Arc, Weak};

use bytes::Bytes;
use parking_lot::Mutex;
use reshard_base::Result;
use reshard_plan::floats;
use reshard_session::Environment;
use reshard_wire::message::Crossing;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::Parcel;

/// The most bytes that wait for one site's link. Each block is freed once it is sent.
const SITE_BYTES: usize = 256 << 20;
/// The plain bytes of such a block.
const BLOCK_BYTES: usize = 4 * floats::BLOCK_BYTES;
/// How many parcels are being read and coded for one site, or wait for that room.
const PREPARED_AT_ONCE: usize = 4;
/// Further sites share the room of the first.
const MAX_SITES: usize = 8;

/// The sites that a store is sending to.
#[derive(Default)]
pub struct FarSites(Mutex<Vec<Weak<FarSite>>>);

/// One site's share of a store.
pub struct FarSite {
    name: Option<Arc<str>>,
    preparing: Semaphore,
    room: Arc<Semaphore>,
}

struct CountedBlock {
    bytes: Vec<u8>,
    _room: Option<OwnedSemaphorePermit>,
}

impl AsRef<[u8]> for CountedBlock {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl FarSites {
    /// The share of the site that a request comes from.
    pub fn of(&self, crossing: &Crossing) -> Arc<FarSite> {
        let mut sites = self.0.lock();
        sites.retain(|site| site.strong_count() > 0);
        let known = sites.iter().filter_map(Weak::upgrade).find(|site| site.name == crossing.site);
        let shared = || sites.first().filter(|_| sites.len() >= MAX_SITES)?.upgrade();
        known.or_else(shared).unwrap_or_else(|| {
            let (preparing, room) = (Semaphore::new(PREPARED_AT_ONCE), Semaphore::new(SITE_BYTES).into());
            let site = Arc::new(FarSite { name: crossing.site.clone(), preparing, room });
            sites.push(Arc::downgrade(&site));
            site
        })
    }
}

impl FarSite {
    /// Runs `prepare` in this site's turn, and moves its parcel into this site's room.
    pub async fn take(
        &self,
        environment: &Environment,
        may_code: bool,
        prepare: impl Future<Output = Result<Parcel>>,
    ) -> Result<Parcel> {
        let _turn = self.preparing.acquire().await;
        let parcel = prepare.await?;
        // Only the quick code pays for itself, so the tight one is always held to the allowance.
        let (is_worth_coding, encode): (fn(&[u8]) -> bool, Encode) = match environment.may_code(false) {
            true => (floats::is_worth_coding_tightly, floats::encode_tightly),
            false => (floats::is_worth_coding, floats::encode),
        };
        let is_worth_it = || parcel.body.iter().any(|part| is_worth_coding(part));
        let (head, is_coded) = (parcel.head.clone(), may_code && parcel.is_whole() && is_worth_it());
        if is_coded {
            environment.note_coded(parcel.bytes());
        }
        let blocks = match parcel.may_share_a_message() {
            true => blocks_of(&parcel, None),
            false => environment.blocking(move || blocks_of(&parcel, is_coded.then_some(encode))).await,
        };
        let bytes = blocks.iter().map(Vec::len).sum::<usize>().min(SITE_BYTES);
        let mut room = self.room.clone().acquire_many_owned(bytes as u32).await.expect("it is never closed");
        let count =
            |bytes: Vec<u8>| Bytes::from_owner(CountedBlock { _room: room.split(bytes.len()), bytes });
        Ok(Parcel { is_far: true, is_coded, ..Parcel::new(head, blocks.into_iter().map(count).collect()) })
    }
}

type Encode = fn(&[u8], &mut [u8]) -> usize;

fn blocks_of(parcel: &Parcel, encode: Option<Encode>) -> Vec<Vec<u8>> {
    let plain = parcel.body.iter().flat_map(|part| part.chunks(BLOCK_BYTES));
    let Some(encode) = encode else { return plain.map(<[u8]>::to_vec).collect() };
    let mut coded = vec![0; floats::max_coded_len(BLOCK_BYTES)];
    let encode = |block| {
        let len = encode(block, &mut coded);
        coded[..len].to_vec()
    };
    plain.map(encode).collect()
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use reshard_wire::message::Head;
    use tokio::time::timeout;

    use super::*;

    fn site(sites: &FarSites, name: &str) -> Arc<FarSite> {
        sites.of(&Crossing { site: Some(name.into()) })
    }

    async fn take(site: &FarSite, takes_coded: bool, body: Vec<Bytes>) -> Parcel {
        let parcel = Parcel::new(Head::Packed { sum: 0 }, body);
        site.take(&Environment::real(), takes_coded, async { Ok(parcel) }).await.unwrap()
    }

    #[tokio::test(start_paused = true)]
    async fn a_site_that_takes_nothing_holds_only_its_own_room() {
        let (sites, buffer) = (FarSites::default(), Bytes::from(vec![1; 1000]));
        let (thin, other) = (site(&sites, "thin"), site(&sites, "other"));
        let _earlier = thin.room.acquire_many(SITE_BYTES as u32 - 1500).await.unwrap();
        let stuck = take(&thin, false, vec![buffer.clone()]).await;
        assert!(buffer.is_unique());
        let gets_one = async |site| {
            timeout(Duration::from_secs(60), take(site, false, vec![buffer.clone()])).await.is_ok()
        };
        assert_eq!([gets_one(&thin).await, gets_one(&other).await], [false, true]);
        drop(stuck);
        assert!(gets_one(&thin).await);

        let _more = Vec::from_iter((0..20).map(|name| site(&sites, &name.to_string())));
        assert_eq!(sites.0.lock().len(), MAX_SITES);
    }

    #[tokio::test(start_paused = true)]
    async fn bytes_are_coded_if_that_shortens_them_and_both_sides_have_the_cores() {
        let (far, environment) = (site(&FarSites::default(), "far"), Environment::real());
        let hashes = (0..1000u32).flat_map(|at| reshard_base::Hash::of(&at.to_le_bytes()).0);
        let random = Bytes::from_iter(hashes);
        let skewed = Bytes::from_iter(random.iter().map(|byte| byte & 0x8f));
        let percent = async |takes_coded, bytes: &Bytes| {
            let may_code = takes_coded && environment.may_code(false);
            (100 * take(&far, may_code, vec![bytes.clone()]).await.bytes()).div_ceil(bytes.len() as u64)
        };
        assert_eq!([percent(true, &random).await, percent(false, &skewed).await], [100, 100]);
        assert!(percent(true, &skewed).await < 66);
        assert!(percent(true, &vec![0; random.len()].into()).await < 2);
        environment.note_coded(environment.threads() as u64 * (1 << 30));
        assert_eq!(percent(true, &skewed).await, 100);
        tokio::time::sleep(Duration::from_secs(4)).await;
        assert!(percent(true, &skewed).await < 66);
    }
}
