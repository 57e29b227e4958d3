//! Dealing buckets to keepers evenly, with few moves.

use std::{cmp::Reverse, ops::Range};

use reshard_wire::message::{BUCKETS, Buckets, Fitness};

/// A small layout uses only the first buckets. So the buckets up to each of these ends are dealt evenly by themselves.
const BAND_ENDS: [usize; 16] = [2, 4, 8, 16, 24, 32, 48, 64, 96, 128, 192, 256, 384, 512, 768, BUCKETS];
/// 2^32 over the golden ratio. It breaks ties, so that no stride of extents falls to a few keepers.
const GOLDEN: u32 = 0x9e37_79b9;

/// What dealing knows of one keeper.
pub(super) struct Hand<'a> {
    /// The buckets that it has bytes of.
    pub filled: &'a Buckets,
    /// Whether it may be given a bucket whose bytes another keeper has.
    pub takes_filled: bool,
    /// A slow one gets no bucket, and one that is loading only those that it has. At least one keeper is fit.
    pub fitness: Fitness,
}

impl Hand<'_> {
    fn is_fit(&self) -> bool {
        self.fitness == Fitness::Fit
    }
}

/// Gives each bucket a keeper, by its place in `hands`. Buckets stay where they are, unless that is uneven.
pub(super) fn deal(before: &[Option<usize>], hands: &[Hand<'_>]) -> Vec<usize> {
    let mut dealer = Dealer { hands, counts: vec![0; hands.len()], keepers: vec![0; BUCKETS] };
    for (start, end) in [0].into_iter().chain(BAND_ENDS).zip(BAND_ENDS) {
        let mut orphans = Vec::new();
        for (bucket, keeper) in (start..end).zip(&before[start..end]) {
            match *keeper {
                Some(keeper) => dealer.give(bucket, keeper),
                None => orphans.push(bucket),
            }
        }
        // Heirs that have the bytes are chosen first, so that the other buckets even out what they leave uneven.
        orphans.retain(|&bucket| {
            let heir =
                dealer.poorest(bucket, |hand| hand.fitness != Fitness::Slow && hand.filled.has(bucket));
            heir.inspect(|heir| dealer.give(bucket, *heir)).is_none()
        });
        for bucket in orphans {
            dealer.give(bucket, dealer.poorest(bucket, Hand::is_fit).expect("there is a keeper"));
        }
        while let Some((bucket, to)) = dealer.best_move(start..end) {
            dealer.counts[dealer.keepers[bucket]] -= 1;
            dealer.give(bucket, to);
        }
    }
    dealer.keepers
}

struct Dealer<'a> {
    hands: &'a [Hand<'a>],
    /// How many of the buckets so far each keeper has.
    counts: Vec<usize>,
    keepers: Vec<usize>,
}

impl<'a> Dealer<'a> {
    fn give(&mut self, bucket: usize, keeper: usize) {
        self.keepers[bucket] = keeper;
        self.counts[keeper] += 1;
    }

    fn poorest(&self, salt: usize, may_take: impl Fn(&Hand<'a>) -> bool) -> Option<usize> {
        let takers = (0..self.hands.len()).filter(|it| may_take(&self.hands[*it]));
        takers.min_by_key(|keeper| {
            (self.counts[*keeper], (((keeper + 1) * (salt + 1)) as u32).wrapping_mul(GOLDEN))
        })
    }

    /// A bucket of the richest keeper that can give one away, and who should have it.
    fn best_move(&self, band: Range<usize>) -> Option<(usize, usize)> {
        let poorest = [false, true].map(|for_filled| {
            self.poorest(band.start, |hand| hand.is_fit() && (!for_filled || hand.takes_filled))
        });
        let moves = band.filter_map(|bucket| {
            let from = self.keepers[bucket];
            let is_filled = self.hands[from].filled.has(bucket);
            let to = poorest[usize::from(is_filled)].filter(|to| self.counts[from] > self.counts[*to] + 1)?;
            Some((
                (Reverse(self.counts[from]), is_filled, (bucket as u32).wrapping_mul(GOLDEN)),
                (bucket, to),
            ))
        });
        moves.min().map(|(_, chosen)| chosen)
    }
}
