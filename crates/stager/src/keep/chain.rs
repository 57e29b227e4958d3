//! What a keeper has of one extent: some of its states whole, and deltas between its states.

use std::{collections::BTreeMap, ops::Deref, sync::Arc};

use bytes::Bytes;
use parking_lot::Mutex;
use reshard_base::{
    Error, Result,
    timing::{CUTS_LAST, KEEPER_LINGERS},
};
use reshard_plan::{CHUNK_BYTES, Delta};
use reshard_source::{Deltas, Resident};
use reshard_wire::{PublishId, Seal, chain::State, message::Hop};
use tokio::time::Instant;

use super::room::{Charge, Room};

/// A fold leaves this many deltas for laggards, with at most this share of the extent's bytes. It is due at twice either.
const DELTAS_LEFT: usize = 8;
const SHARE_LEFT: f64 = 0.25;
/// The cuts of some deltas are counted as this many times the deltas.
pub(super) const CUTS_PER_DELTA: u64 = 2;

fn damaged() -> Error {
    Error::not_found("it doesn't match its seal")
}

/// One state of an extent, whole. Whatever is made of its bytes needs a [`Resident::check`].
pub(super) struct Base {
    pub state: State,
    pub bytes: Resident,
    used: Mutex<Instant>,
    _charge: Charge,
}

impl Base {
    pub fn new(room: &Arc<Room>, bytes: Resident) -> Arc<Self> {
        let (used, _charge) = (Instant::now().into(), room.charge(bytes.len() as u64));
        Arc::new(Self { state: State::of(bytes.seal()), bytes, used, _charge })
    }
}

/// One delta.
pub(super) struct Link {
    pub from: State,
    /// Of the state that it leads to.
    pub seal: Seal,
    pub hop: Hop,
    pub bytes: Bytes,
    pub _charge: Charge,
}

impl Link {
    pub fn to(&self) -> State {
        State { id: self.seal.id, digest: self.hop.to }
    }
}

/// A base, and the deltas that lead from it to a state.
pub(super) struct Recipe(pub Arc<Base>, Vec<Arc<Link>>);

impl Recipe {
    /// The state. One that had to be rebuilt has matched its seal.
    pub async fn follow(self, room: &Arc<Room>) -> Result<Arc<Base>> {
        *self.0.used.lock() = Instant::now();
        if self.1.is_empty() {
            return Ok(self.0);
        }
        room.work(|room| self.rebuild(room)).await
    }

    fn rebuild(self, room: &Arc<Room>) -> Result<Arc<Base>> {
        let Self(base, links) = self;
        let Some(Link { seal, .. }) = links.last().map(Arc::deref) else { return Ok(base) };
        let deltas = links.iter().map(|link| Delta::parse(&link.bytes)).collect::<Result<Vec<_>>>()?;
        let len = base.bytes.len();
        let mut buffer = room.pool.take(len.next_power_of_two())?;
        for (chunk, (new, old)) in
            buffer[..len].chunks_mut(CHUNK_BYTES).zip(base.bytes.chunks(CHUNK_BYTES)).enumerate()
        {
            new.copy_from_slice(old);
            seal.is_reached(chunk, new, &deltas).then_some(()).ok_or_else(damaged)?;
        }
        Ok(Base::new(room, Resident::new(seal.clone(), buffer.into())))
    }
}

/// The cuts that have lately been made between two states.
struct Cuts {
    between: (PublishId, State),
    deltas: Arc<Deltas>,
    asked: Instant,
    _charge: Charge,
}

#[derive(Default)]
pub(super) struct Chain {
    /// Both are sorted by their states, oldest first.
    bases: Vec<Arc<Base>>,
    links: Vec<Arc<Link>>,
    cuts: Vec<Cuts>,
}

impl Chain {
    /// Every state that it has, whole or as a delta.
    pub fn states(&self) -> impl Iterator<Item = State> {
        self.bases.iter().map(|base| base.state).chain(self.links.iter().map(|link| link.to()))
    }

    pub fn is_empty(&self) -> bool {
        self.states().next().is_none()
    }

    /// The states from which deltas lead to `state`, itself among them, each with the first of those deltas.
    fn ancestors(&self, state: State) -> BTreeMap<State, Option<&Arc<Link>>> {
        let mut ancestors = BTreeMap::from([(state, None)]);
        for link in self.links.iter().rev() {
            if ancestors.contains_key(&link.to()) {
                ancestors.entry(link.from).or_insert(Some(link));
            }
        }
        ancestors
    }

    /// The deltas that lead from the extent's state in `base` to `state`, oldest first.
    pub fn path(&self, base: PublishId, state: State) -> Option<Vec<Arc<Link>>> {
        // A sync asks for the newest delta, or for a state that has yet to come.
        match self.links.last() {
            _ if state.id.publish == base => return Some(Vec::new()),
            Some(last) if (last.from.id.publish, last.to()) == (base, state) => {
                return Some(vec![last.clone()]);
            }
            Some(last) if last.to() >= state => {}
            _ => return None,
        }
        let ancestors = self.ancestors(state);
        let (_, first) = ancestors.iter().find(|(state, _)| state.id.publish == base)?;
        Some(std::iter::successors(*first, |link| ancestors[&link.to()]).cloned().collect())
    }

    /// The stretch that such a path lacks: from the last publish that `base` leads to, to the first state that leads on.
    pub fn gap(&self, base: PublishId, state: State) -> (PublishId, State) {
        let end = self.ancestors(state).into_keys().find(|it| it.id.publish > base).unwrap_or(state);
        let before = self.links.iter().filter(|link| link.seal.id.publish < end.id.publish);
        (
            before.fold(base, |at, link| if link.from.id.publish == at { link.seal.id.publish } else { at }),
            end,
        )
    }

    pub fn recipe(&self, state: State) -> Option<Recipe> {
        let ancestors = self.ancestors(state);
        let base = self.bases.iter().rfind(|base| ancestors.contains_key(&base.state))?;
        Some(Recipe(base.clone(), self.path(base.state.id.publish, state)?))
    }

    /// The publish of the last base before this one.
    pub fn base_before(&self, publish: PublishId) -> Option<PublishId> {
        self.bases.iter().map(|base| base.state.id.publish).rfind(|base| *base < publish)
    }

    /// The deltas of a path, with the cuts that have been made of them.
    pub fn deltas(&mut self, room: &Arc<Room>, base: PublishId, state: State) -> Option<Arc<Deltas>> {
        if let Some(cuts) = self.cuts.iter_mut().find(|cuts| cuts.between == (base, state)) {
            cuts.asked = Instant::now();
            return Some(cuts.deltas.clone());
        }
        let hops = self.path(base, state)?.iter().map(|link| (link.hop, link.bytes.clone())).collect();
        let deltas = Arc::new(Deltas::new(hops));
        // Few hosts still want an earlier state, and cutting again costs them only time.
        self.cuts.retain(|cuts| cuts.between.1 >= state);
        if room.fits_deltas(CUTS_PER_DELTA * deltas.bytes()) {
            let _charge = room.charge(CUTS_PER_DELTA * deltas.bytes());
            self.cuts.push(Cuts {
                between: (base, state),
                deltas: deltas.clone(),
                asked: Instant::now(),
                _charge,
            });
        }
        Some(deltas)
    }

    pub fn add_link(&mut self, link: Link) {
        let ends = |link: &Link| (link.to(), link.from);
        if let Err(place) = self.links.binary_search_by_key(&ends(&link), |other| ends(other)) {
            self.links.insert(place, Arc::new(link));
        }
    }

    /// Of the other bases, at most `others` stay: those that were used last.
    pub fn add_base(&mut self, base: Arc<Base>, others: usize) {
        self.bases.retain(|other| other.state != base.state);
        self.bases.sort_by_cached_key(|other| *other.used.lock());
        self.bases.drain(..self.bases.len().saturating_sub(others));
        self.bases.push(base);
        self.bases.sort_by_key(|base| base.state);
    }

    /// The state up to which its deltas should be folded into a base, if they are many. If room `is_tight`, one is left.
    pub fn fold_due(&self, is_tight: bool) -> Option<State> {
        let (head, mut bytes) = (self.links.last()?, 0.0);
        let most_bytes = if is_tight { 0.0 } else { SHARE_LEFT * f64::from(head.seal.len) };
        let all_bytes: usize = self.links.iter().map(|link| link.bytes.len()).sum();
        if self.links.len() <= 2 * DELTAS_LEFT && all_bytes as f64 <= 2.0 * most_bytes {
            return None;
        }
        let is_too_many = |(newer, link): &(usize, &Arc<Link>)| {
            bytes += link.bytes.len() as f64;
            link.to() != head.to() && (*newer >= DELTAS_LEFT || bytes > most_bytes)
        };
        let (_, last) = self.links.iter().rev().enumerate().find(is_too_many)?;
        Some(self.ancestors(head.to()).into_keys().rfind(|state| *state <= last.to()).unwrap_or(last.to()))
    }

    /// Drops the deltas up to a state. If that is given as a base, it replaces those that it was rebuilt from.
    pub fn fold(&mut self, state: State, base: Option<Arc<Base>>) {
        if let Some(base) = base {
            let ancestors = Vec::from_iter(self.ancestors(state).into_keys());
            self.bases.retain(|other| !ancestors.contains(&other.state));
            self.add_base(base, usize::MAX);
        }
        self.links.retain(|link| link.to() > state);
    }

    /// Drops what was made of these publishes.
    pub fn forget(&mut self, is_forgotten: impl Fn(PublishId) -> bool) {
        self.bases.retain(|base| !is_forgotten(base.state.id.publish));
        self.links.retain(|link| !is_forgotten(link.seal.id.publish));
        self.cuts.retain(|cuts| !is_forgotten(cuts.between.1.id.publish));
    }

    /// Tells whether it had that very base.
    pub fn drop_base(&mut self, base: &Resident) -> bool {
        self.bases.extract_if(.., |other| other.bytes.is(base)).count() > 0
    }

    pub fn drop_bases(&mut self) {
        self.bases.clear();
    }

    /// Drops the idle cuts, and the idle bases that can be rebuilt. Once its newest state rests on a base, what that doesn't
    /// need goes with its version. With `is_short`, nothing waits to be idle.
    pub fn trim(&mut self, is_gone: impl Fn(PublishId) -> bool, is_short: bool) {
        let is_idle = |since: Instant, limit| is_short || since.elapsed() > limit;
        self.cuts.retain(|cuts| !is_idle(cuts.asked, CUTS_LAST));
        let Some(head) = self.states().max() else { return };
        let root_of = |state| {
            let ancestors = self.ancestors(state);
            self.bases.iter().map(|base| base.state).find(|base| ancestors.contains_key(base))
        };
        let root = root_of(head);
        let stays = |base: &&Arc<Base>| match root_of(base.state) == Some(base.state) {
            false => !is_idle(*base.used.lock(), CUTS_LAST),
            true if root.is_none_or(|root| root == base.state) => true,
            true => !is_gone(base.state.id.publish) && !is_idle(*base.used.lock(), KEEPER_LINGERS),
        };
        let needed = Vec::from_iter(self.ancestors(head).into_keys());
        self.bases = self.bases.iter().filter(stays).cloned().collect();
        self.links
            .retain(|link| needed.contains(&link.to()) || !(root.is_some() && is_gone(link.seal.id.publish)));
    }

    /// Flips one bit of a base or a delta, as failing memory would.
    pub fn damage(&mut self, room: &Arc<Room>, random: usize) -> Option<()> {
        let count = self.bases.len() + self.links.len();
        let (place, random) = (random.checked_rem(count)?, random / count);
        let flip =
            |bytes: &mut [u8]| (random / 8).checked_rem(bytes.len()).map(|at| bytes[at] ^= 1 << (random % 8));
        if let Some(base) = self.bases.get_mut(place) {
            let mut buffer = room.pool.take(base.bytes.len()).ok()?;
            buffer.copy_from_slice(&base.bytes);
            flip(&mut buffer)?;
            let used = Mutex::new(*base.used.lock());
            // It remembers its checks, since nothing tells a keeper of damage.
            *base = Arc::new(Base {
                state: base.state,
                bytes: base.bytes.damaged_to(buffer),
                used,
                _charge: room.charge(base.bytes.len() as u64),
            });
        } else {
            let link = &mut self.links[place - self.bases.len()];
            let (mut bytes, _charge) = (link.bytes.to_vec(), room.charge(link.bytes.len() as u64));
            flip(&mut bytes)?;
            *link = Arc::new(Link {
                from: link.from,
                seal: link.seal.clone(),
                hop: link.hop,
                bytes: bytes.into(),
                _charge,
            });
            self.cuts.clear();
        }
        Some(())
    }
}
