//! How a model's elements change from step to step.
//!
//! Every element is a function of its place, its launch and the step. So the checker can make any publish's bytes
//! again. In most launches one element in eight is *active*: it differs between launches, and changes in turn with the
//! others. The rest change only at dense steps, and most launches share them, as if they had loaded the same checkpoint.

use super::{Edition, HOT, Model};

/// The share of elements that is active is counted in these parts.
const EIGHTHS: u32 = 8;
/// One launch in this many takes its steps from these, as (active eighths, period). So 0.05%, 25%, 50%, 75% or all
/// change. With no eighths given, each band has its own, so that one delta has blocks of every density.
const UNUSUAL_ONE_IN: u32 = 3;
const UNUSUAL: [(Option<u32>, u32); 7] =
    [(Some(1), 256), (Some(2), 1), (Some(4), 1), (Some(6), 1), (Some(8), 1), (None, 1), (None, 4)];
const BAND_ELEMENTS: u32 = 40_000;
/// In the usual launches an active element changes once in this many steps, so 12%, 3% or 0.8% of all change at each.
const PERIODS: [u32; 4] = [1, 4, 4, 16];
/// Of the active elements, one in this many takes any bits when it changes. The others go up by one.
const JUMPS_ONE_IN: u32 = 4;
/// One step in this many changes nothing.
const IDLE_EVERY: u32 = 9;
/// Every element of the hot tensor changes at one step in this many.
const HOT_EVERY: u32 = 6;
/// One launch in this many has dense steps. The others make long chains.
const RESTLESS_ONE_IN: u32 = 3;
/// One launch in this many shares no element with the others.
const FRESH_ONE_IN: u32 = 4;

/// One tensor at one step.
pub(super) struct Weights {
    /// Picks the active elements.
    family: u32,
    /// Picks the values of the others.
    resting: u32,
    /// Picks the values of the active ones.
    active: u32,
    /// How many steps have changed something.
    tick: u32,
    /// The logarithm of the period.
    period_bits: u32,
    /// The bits that are drawn at random.
    drawn: u32,
    active_eighths: Option<u32>,
}

/// What a launch's number says about its steps.
struct Temper {
    key: u32,
    is_restless: bool,
    is_fresh: bool,
    period: u32,
    active_eighths: Option<u32>,
}

impl Temper {
    fn of(launch: u64) -> Self {
        let key = mix(launch as u32 ^ mix((launch >> 32) as u32 ^ 1));
        let draw = |salt: u32, count: u32| mix(key.wrapping_add(salt)) % count;
        let (active_eighths, period) = match draw(4, UNUSUAL_ONE_IN) {
            0 => UNUSUAL[draw(5, UNUSUAL.len() as u32) as usize],
            _ => (Some(1), PERIODS[draw(3, PERIODS.len() as u32) as usize]),
        };
        Self {
            key,
            is_restless: draw(1, RESTLESS_ONE_IN) == 0,
            is_fresh: draw(2, FRESH_ONE_IN) == 0,
            period,
            active_eighths,
        }
    }
}

impl Weights {
    pub fn new(model: Model, tensor: usize, Edition { launch, step }: Edition) -> Self {
        let temper = Temper::of(launch);
        // A mix of two steps must show in the model whose ranks get out of step, so it is never idle.
        let tick = if model == Model::Adapter { step } else { step - step / IDLE_EVERY };
        let dense_steps = if temper.is_restless { tick / model.spec().dense_every } else { 0 };
        let hot_steps = if tensor == HOT { tick / HOT_EVERY } else { 0 };
        let own = if temper.is_fresh { temper.key } else { 0 };
        let family = mix(own ^ mix(((model as u32) << 8 | tensor as u32) + 1));
        let resting = mix(family ^ mix(dense_steps ^ mix(hot_steps)));
        Self {
            family,
            resting,
            active: mix(resting ^ temper.key),
            tick,
            period_bits: temper.period.ilog2(),
            // One model's bytes shrink as floats' do, so that the stores have both plain and coded files.
            drawn: if model == Model::Large { 0x8f8f_8f8f } else { u32::MAX },
            active_eighths: temper.active_eighths,
        }
    }

    /// The bits of the element with this index. A narrow dtype takes the lowest.
    #[inline]
    pub fn element(&self, index: u32) -> u32 {
        let place = mix(index ^ self.family);
        let is_active =
            place % EIGHTHS < self.active_eighths.unwrap_or(index / BAND_ELEMENTS % (EIGHTHS + 1));
        let changes = self.tick.wrapping_add(place >> 24) >> self.period_bits;
        let jumps = (place >> 8).is_multiple_of(JUMPS_ONE_IN);
        let (key, drift) = match (is_active, jumps) {
            (false, _) => (self.resting, 0),
            (true, false) => (self.active, changes),
            (true, true) => (self.active.wrapping_add(changes << 11), 0),
        };
        (mix(place ^ key) & self.drawn).wrapping_add(drift)
    }
}

pub(super) const fn mix(value: u32) -> u32 {
    let value = (value ^ value >> 16).wrapping_mul(0x85eb_ca6b);
    let value = (value ^ value >> 13).wrapping_mul(0xc2b2_ae35);
    value ^ value >> 16
}

#[cfg(test)]
mod tests {
    use super::*;

    fn launches(wanted: fn(&Temper) -> bool) -> impl Iterator<Item = u64> {
        (0..).filter(move |launch| wanted(&Temper::of(*launch)))
    }

    fn changed_share(tensor: usize, editions: [(u64, u32); 2]) -> f64 {
        let region = &Model::Policy.whole()[tensor];
        let [first, second] =
            editions.map(|(launch, step)| Model::Policy.bytes(Edition { launch, step }, region));
        let size = Model::Policy.shard(region).dtype.size();
        let changed = first.chunks(size).zip(second.chunks(size)).filter(|(a, b)| a != b).count();
        changed as f64 / (first.len() / size) as f64
    }

    #[test]
    fn steps_are_sparse_idle_hot_or_dense() {
        let launch =
            launches(|it| it.is_restless && (it.active_eighths, it.period) == (Some(1), 4)).next().unwrap();
        let at = |tensor, step: u32| changed_share(tensor, [(launch, step - 1), (launch, step)]);
        for tensor in [0, 1, HOT] {
            assert!((0.025..0.035).contains(&at(tensor, 4)));
            assert_eq!(at(tensor, IDLE_EVERY), 0.0);
            assert!(at(tensor, 12) > 0.99);
        }
        assert!(at(HOT, HOT_EVERY) > 0.99 && at(0, HOT_EVERY) < 0.035);
    }

    #[test]
    fn some_launch_has_steps_of_each_density() {
        let shares = Vec::from_iter((0..100).map(|launch| changed_share(0, [(launch, 1), (launch, 2)])));
        for wanted in [0.0005, 0.008, 0.03, 0.125, 0.25, 0.5, 0.75, 1.0] {
            assert!(shares.iter().any(|share| (share / wanted - 1.0).abs() < 0.15), "{wanted} in {shares:?}");
        }
    }

    #[test]
    fn launches_differ_in_some_elements_or_in_all() {
        let mut alike = launches(|it| !it.is_fresh && !it.is_restless && it.active_eighths == Some(1));
        let [first, second] = [(); 2].map(|()| alike.next().unwrap());
        let fresh = launches(|it| it.is_fresh).next().unwrap();
        assert!((0.11..0.14).contains(&changed_share(0, [(first, 100), (second, 0)])));
        assert!(changed_share(0, [(first, 3), (fresh, 3)]) > 0.99);
    }
}
