//! Every form of a section, through the delta, the merge, the cut, the sum and the patch.

mod common;

use fastrand::Rng;
use reshard_base::Hash;
use reshard_plan::{changes::Changes, *};

const COLUMNS: u64 = 2500;

/// How a stretch of lanes changes.
#[derive(Clone, Copy, Debug)]
enum Regime {
    /// So many lanes in a thousand take an optimiser's step.
    Steps(u32),
    /// So many take a step of up to so many bits.
    Long(u32, u32),
    /// So many go to one end of their range, or to the middle, where a sign changes.
    Extremes(u32),
    /// All go up by one.
    Drift,
}

const REGIMES: [Regime; 14] = {
    use Regime::*;
    [
        Steps(0),
        Steps(0),
        Steps(1),
        Steps(20),
        Steps(40),
        Steps(100),
        Steps(600),
        Steps(900),
        Steps(1000),
        Long(100, 9),
        Long(1000, 10),
        Long(400, 32),
        Extremes(500),
        Drift,
    ]
};

fn value(lane: &[u8]) -> i64 {
    lane.iter().rev().fold(0, |value, &byte| value << 8 | i64::from(byte))
}

impl Regime {
    /// The lanes wrap around, which makes a few steps of the greatest length.
    fn apply(self, random: &mut Rng, width: usize, bytes: &mut [u8]) {
        for lane in bytes.chunks_mut(width) {
            let (old, draw, sign) = (value(lane), random.u32(..1000), if random.bool() { 1 } else { -1 });
            let new = match self {
                Self::Steps(share) if draw < share => match random.u8(..100) {
                    ..85 => old + sign,
                    85..98 => old + sign * random.i64(2..=7),
                    _ => old + sign * random.i64(8..=129),
                },
                Self::Long(share, bits) if draw < share => old + sign * random.i64(0..1 << bits),
                Self::Extremes(share) if draw < share => [0, -1, 1 << (8 * width - 1)][random.usize(..3)],
                Self::Drift => old + 1,
                _ => old,
            };
            lane.copy_from_slice(&new.to_le_bytes()[..width]);
        }
    }
}

/// One extent with a matrix of each width, and some states of it.
struct Rig {
    dtypes: Vec<(DType, u64)>,
    layout: Layout,
    states: Vec<Vec<u8>>,
}

impl Rig {
    /// Each matrix has a dtype and a number of rows.
    fn new(random: &mut Rng, dtypes: &[(DType, u64)]) -> Self {
        let whole = |&(dtype, rows): &(DType, u64)| Shard::whole(dtype.to_string(), dtype, &[rows, COLUMNS]);
        let layout = common::seal(&[dtypes.iter().map(whole).collect()], &[], MAX_EXTENT_BYTES).unwrap();
        assert_eq!(layout.extent_count(), 1);
        let mut first = vec![0; layout.extent(0).len as usize];
        random.fill(&mut first);
        Self { dtypes: dtypes.to_vec(), layout, states: vec![first] }
    }

    fn random(random: &mut Rng, steps: usize) -> Self {
        let dtypes = [DType::F64, DType::F32, DType::BF16, DType::U8].map(|it| (it, random.u64(1..50)));
        let mut rig = Self::new(random, &dtypes);
        for _ in 0..steps {
            // Some steps are sparse but for a few hot stretches, so that their masks are cut as a list.
            let calm_one_in = random.choice([1, 1, 2, 30]).unwrap();
            rig.step(random, |random| match random.u32(..calm_one_in) {
                0 => random.choice(REGIMES).unwrap(),
                _ => Regime::Steps(2),
            });
        }
        rig
    }

    fn step(&mut self, random: &mut Rng, regime: impl Fn(&mut Rng) -> Regime) {
        let mut state = self.states[self.states.len() - 1].clone();
        for (run, width) in self.layout.lanes(0).runs() {
            for stretch in state[run].chunks_mut(width * random.usize(3000..50_000)) {
                regime(random).apply(random, width, stretch);
            }
        }
        self.states.push(state);
    }

    fn delta(&self, from: usize) -> Vec<u8> {
        changes::encode(&self.layout.lanes(0), &self.states[from], &self.states[from + 1]).unwrap()
    }

    /// A reader of some columns of every matrix.
    fn reader(&self, start: u64, count: u64) -> PatchPlan {
        let part = |&(dtype, rows): &(DType, u64)| {
            Shard::part(dtype.to_string(), dtype, &[rows, COLUMNS], &[0, start], &[rows, count])
        };
        let demand = Demand::of(&Vec::from_iter(self.dtypes.iter().map(part))).unwrap();
        PatchPlan::in_mirror(&self.layout, &Plan::new(&self.layout, &demand))
    }

    fn packed(&self, reader: &PatchPlan, state: usize) -> Vec<u8> {
        let mut packed = vec![0; reader.stencil(0).bytes() as usize];
        reader.stencil(0).pack_window(&self.states[state], 0, &mut packed);
        packed
    }

    /// The readers' cuts from the first state to the last.
    fn cuts(&self, cutter: &mut Cutter, readers: &[PatchPlan]) -> Vec<Vec<u8>> {
        let deltas = Vec::from_iter((0..self.states.len() - 1).map(|from| self.delta(from)));
        let hop = |(from, delta): (usize, _)| (Delta::parse(delta).unwrap(), digest(from), digest(from + 1));
        cutter.load_path(&Vec::from_iter(deltas.iter().map(Vec::as_slice).enumerate().map(hop))).unwrap();
        let (stencils, mut out) =
            (Vec::from_iter(readers.iter().map(|reader| reader.stencil(0))), Vec::new());
        let places = cutter.cut_all(&stencils, &mut out).unwrap();
        places.into_iter().map(|place| out[place].to_vec()).collect()
    }

    /// Verifies a cut from the first state to the last. If it passes, it must patch and undo exactly.
    fn accepts(&self, reader: &PatchPlan, cut: &[u8]) -> bool {
        let last = self.states.len() - 1;
        let Ok(added) = reader.verify_between(0, [cut], digest(0), digest(last)) else { return false };
        let [old, new] = [0, last].map(|state| self.packed(reader, state));
        assert_eq!(added, reader.stencil(0).sum(&new) - reader.stencil(0).sum(&old));
        let mut mirror = old.clone();
        reader.writers(&mut Destinations::contiguous([&mut mirror[..]])).unwrap()[0].patch(cut);
        assert!(mirror == new, "a cut that was accepted gave wrong bytes");
        reader.writers(&mut Destinations::contiguous([&mut mirror[..]])).unwrap()[0].unpatch(cut);
        assert!(mirror == old, "a cut was not undone");
        true
    }
}

fn digest(state: usize) -> Hash {
    Hash::of(&state.to_le_bytes())
}

fn random_readers(random: &mut Rng, rig: &Rig) -> Vec<PatchPlan> {
    let counts = [1, 3, 33, 63, 64, 65, 128, 534, 2047, 2048, 2049, COLUMNS];
    counts.map(|count| rig.reader(random.u64(..=COLUMNS - count), count)).into()
}

#[test]
fn a_delta_of_any_forms_gives_its_changes_and_patches() {
    for seed in 0..30 {
        let rig = Rig::random(&mut Rng::with_seed(seed), 1);
        let (bytes, mut state, new) = (rig.delta(0), rig.states[0].clone(), &rig.states[1]);
        let (delta, mut decoded, mut expected) =
            (Delta::parse(&bytes).unwrap(), Changes::default(), Changes::default());
        for (run, width) in delta.lanes().runs() {
            let step = |at: usize| (at as u32, value(&new[at..at + width]) - value(&state[at..at + width]));
            run.step_by(width)
                .map(step)
                .filter(|it| it.1 != 0)
                .for_each(|(at, step)| expected.push(at, step));
        }
        delta.decode(&mut decoded).unwrap();
        assert!(decoded == expected && delta.changes() == expected.len() as u64, "seed {seed}");
        delta.patch(0, &mut state).unwrap();
        assert!(state == *new, "seed {seed}");
    }
}

#[test]
fn cuts_of_any_forms_patch_exactly() {
    let mut cutter = Cutter::default();
    for seed in 0..30 {
        let random = &mut Rng::with_seed(seed);
        let rig = Rig::random(random, 1);
        let readers = random_readers(random, &rig);
        for (reader, cut) in readers.iter().zip(rig.cuts(&mut cutter, &readers)) {
            assert!(rig.accepts(reader, &cut), "seed {seed}, {:?}", reader.stencil(0));
        }
    }
}

#[test]
fn a_path_of_deltas_merges_into_one_exact_cut() {
    let mut cutter = Cutter::default();
    for seed in 0..20 {
        let random = &mut Rng::with_seed(seed);
        let rig = Rig::random(random, 2 + seed as usize % 4);
        let readers = random_readers(random, &rig);
        for (reader, cut) in readers.iter().zip(rig.cuts(&mut cutter, &readers)) {
            assert!(rig.accepts(reader, &cut), "seed {seed}, {:?}", reader.stencil(0));
            assert!(reader.verify_between(0, [&cut], digest(0), digest(1)).is_err());
        }
    }
}

#[test]
fn a_merged_cut_is_as_short_as_that_of_one_delta_over_the_same_steps() {
    for (share, steps) in [(1, 4), (20, 16), (300, 3)] {
        let random = &mut Rng::with_seed(1);
        let mut rig = Rig::new(random, &[(DType::BF16, 100)]);
        (0..steps).for_each(|_| rig.step(random, |_| Regime::Steps(share)));
        // The last step takes the one before it back.
        rig.states.push(rig.states[steps - 1].clone());
        let readers = [rig.reader(7, 534)];
        let merged = rig.cuts(&mut Cutter::default(), &readers).remove(0);
        assert!(rig.accepts(&readers[0], &merged));
        rig.states.drain(1..=steps);
        let direct = rig.cuts(&mut Cutter::default(), &readers).remove(0);
        assert!(100 * merged.len() <= 105 * direct.len(), "{} against {}", merged.len(), direct.len());
    }
}

#[test]
fn deltas_that_are_no_path_are_refused() {
    let lanes = Lanes::uniform(1, 100);
    let up = changes::encode(&lanes, &[0; 100], &[&[200][..], &[0; 99]].concat()).unwrap();
    let other = changes::encode(&Lanes::uniform(2, 100), &[0; 100], &[0; 100]).unwrap();
    let refusal = |path: &[(&Vec<u8>, usize, usize)]| {
        let hop = |&(delta, from, to): &(&Vec<u8>, _, _)| (delta.clone(), digest(from), digest(to));
        let path = Vec::from_iter(path.iter().map(hop));
        let path =
            Vec::from_iter(path.iter().map(|(delta, from, to)| (Delta::parse(delta).unwrap(), *from, *to)));
        Cutter::default().load_path(&path).unwrap_err().message
    };
    assert!(refusal(&[]).contains("no deltas"));
    assert!(refusal(&[(&other, 0, 1), (&other, 2, 3)]).contains("don't follow"));
    assert!(refusal(&[(&up, 0, 1), (&other, 1, 2)]).contains("don't follow"));
    assert!(refusal(&[(&up, 0, 1), (&up, 1, 2)]).contains("leaves its lane's range"));
}

/// Some bits are padding, so a damaged cut may pass. It must then be as good as the true one.
#[test]
fn a_damaged_cut_of_layers_is_refused_or_harmless() {
    for regime in [Regime::Steps(100), Regime::Steps(900), Regime::Long(500, 10), Regime::Extremes(300)] {
        let random = &mut Rng::with_seed(1);
        let mut rig = Rig::new(random, &[(DType::F32, 8), (DType::BF16, 20)]);
        rig.step(random, |_| regime);
        let readers = [rig.reader(5, 33)];
        let cut = rig.cuts(&mut Cutter::default(), &readers).remove(0);
        assert!(rig.accepts(&readers[0], &cut) && !rig.accepts(&rig.reader(6, 33), &cut));
        assert!((0..cut.len()).all(|len| !rig.accepts(&readers[0], &cut[..len])), "{regime:?}");
        let flipped = |bit: usize| {
            let mut cut = cut.clone();
            cut[bit / 8] ^= 1 << (bit % 8);
            cut
        };
        let harmless = (0..8 * cut.len()).filter(|&bit| rig.accepts(&readers[0], &flipped(bit))).count();
        assert!(harmless < cut.len(), "{regime:?}: {harmless} bits of {} bytes", cut.len());
    }
}

#[test]
fn a_step_that_leaves_its_lane_is_refused_in_every_form() {
    // One lane in so many goes up by so much.
    for (one_in, step) in [(1000, 1), (3, 1), (1, 300)] {
        let (lanes, mut old) = (Lanes::uniform(2, 20_000), vec![0; 20_000]);
        let lane = |at: usize| if at.is_multiple_of(one_in) { step } else { 0u16 }.to_le_bytes();
        let delta = changes::encode(&lanes, &old, &Vec::from_iter((0..10_000).flat_map(lane))).unwrap();
        old[6000..6002].fill(0xff);
        let refusal = Delta::parse(&delta).unwrap().patch(0, &mut old).unwrap_err();
        assert!(refusal.message.contains("not made from these bytes"), "one in {one_in}");
    }
}

/// The entropy of these steps is 4.3%, 9.6%, 14.2% and 13.6% of the bytes.
#[test]
fn a_step_costs_about_its_information_at_any_density() {
    for (share, max_permille) in [(100, 47), (300, 102), (600, 152), (1000, 150)] {
        let random = &mut Rng::with_seed(1);
        let mut rig = Rig::new(random, &[(DType::BF16, 400)]);
        rig.step(random, |_| Regime::Steps(share));
        let readers = [rig.reader(5, 34)];
        let cut = rig.cuts(&mut Cutter::default(), &readers).remove(0);
        for (len, whole) in [(rig.delta(0).len(), rig.states[0].len()), (cut.len(), 400 * 34 * 2)] {
            assert!(1000 * len <= max_permille * whole, "{share} in 1000 took {len} of {whole} bytes");
        }
    }
}

#[test]
fn frozen_lanes_beside_redrawn_ones_cost_nothing() {
    let random = &mut Rng::with_seed(1);
    let mut rig = Rig::new(random, &[(DType::BF16, 390)]);
    let (mut new, hot) = (rig.states[0].clone(), 130 * 2 * COLUMNS as usize);
    random.fill(&mut new[hot + 2..2 * hot]);
    rig.states.push(new);
    let readers = [rig.reader(0, COLUMNS / 2)];
    let cut = rig.cuts(&mut Cutter::default(), &readers).remove(0);
    assert!(rig.accepts(&readers[0], &cut));
    // A step of a redrawn lane has 17 bits, and the two blocks that are partly frozen need their marks.
    for len in [rig.delta(0).len(), 2 * cut.len()] {
        assert!(100 * len < 115 * hot, "{len} for {hot} bytes");
    }
}

#[test]
fn a_delta_saves_half_or_there_is_none() {
    let random = &mut Rng::with_seed(1);
    for (width, len) in [(1, 1), (2, 6), (4, 40), (1, 3000), (2, 300_000), (4, 3 << 20)] {
        let (lanes, mut old) = (Lanes::uniform(width, len), vec![0; len]);
        random.fill(&mut old);
        for percent in [0, 40, 50, 70, 80, 100] {
            let mut new = old.clone();
            random.fill(&mut new[..len * percent / 100]);
            let delta = changes::encode(&lanes, &old, &new);
            let most = if len > 100_000 { len / 2 } else { 3 * len / 4 };
            assert!(delta.as_ref().is_none_or(|delta| delta.len() <= most), "{percent}% of {len}");
            assert!(delta.is_some() || percent > 40 || len < 3000, "{percent}% of {len}");
        }
    }
}
