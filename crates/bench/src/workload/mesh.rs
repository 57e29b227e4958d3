//! Which boxes each rank of a mesh holds.

use std::{
    collections::{BTreeSet, HashMap},
    ops::Range,
    sync::Arc,
};

use reshard_base::{Error, Result};

use super::{
    file::{Only, Placement, RuleEntry, TensorEntry},
    part::{Part, tensor_name},
};

const MAX_RANKS: u32 = 1 << 20;

/// A mesh of ranks, with its rules matched against the tensors.
#[derive(Debug)]
pub struct Mesh {
    sizes: Vec<u32>,
    rules: Vec<RuleEntry>,
    tensors: Arc<[TensorEntry]>,
    series: Vec<Series>,
    /// For each mesh dimension, whether ranks that differ along it can hold different boxes.
    matters: Vec<bool>,
    /// The first tensor that no rule fits.
    pub unmatched: Option<String>,
}

/// Consecutive tensors of one entry that the same rule fits.
#[derive(Debug)]
struct Series {
    entry: usize,
    indices: Range<u64>,
    rule: usize,
}

impl Mesh {
    /// `key` is the mesh's place in the file, for errors.
    pub fn new(
        key: &str,
        sizes: Vec<u32>,
        rules: Vec<RuleEntry>,
        tensors: Arc<[TensorEntry]>,
    ) -> Result<Self> {
        let ranks = sizes.iter().try_fold(1u32, |ranks, &size| ranks.checked_mul(size));
        if sizes.is_empty() || !ranks.is_some_and(|ranks| (1..=MAX_RANKS).contains(&ranks)) {
            return Err(Error::invalid(format!("{key}.mesh: must hold 1 to {MAX_RANKS} ranks")));
        }
        let in_rule = |rule: usize, problem: String| Error::invalid(format!("{key}.rules[{rule}].{problem}"));
        let globs = rules
            .iter()
            .enumerate()
            .map(|(at, rule)| check_rule(rule, &sizes).map_err(|why| in_rule(at, why)));
        let globs = globs.collect::<Result<Vec<_>>>()?;

        let (mut series, mut unmatched) = (Vec::<Series>::new(), None);
        for (entry, tensor) in tensors.iter().enumerate() {
            for index in 0..tensor.count.unwrap_or(1) {
                let name = tensor_name(&tensor.name, index);
                let Some(rule) = globs.iter().position(|glob| glob.matches(&name)) else {
                    unmatched.get_or_insert(name);
                    continue;
                };
                match series.last_mut() {
                    Some(last) if (last.entry, last.indices.end, last.rule) == (entry, index, rule) => {
                        last.indices.end += 1;
                    }
                    _ => {
                        check_fit(&rules[rule], &name, tensor.shape.len())
                            .map_err(|why| in_rule(rule, why))?;
                        series.push(Series { entry, indices: index..index + 1, rule });
                    }
                }
            }
        }
        let varies = |rule: &RuleEntry, dim| {
            rule.placements[dim] != Placement::Replicate || rule.only.contains_key(&dim)
        };
        let matters = (0..sizes.len()).map(|dim| rules.iter().any(|rule| varies(rule, dim))).collect();
        Ok(Self { sizes, rules, tensors, series, matters, unmatched })
    }

    /// The size of its first dimension.
    pub fn outer_size(&self) -> u32 {
        self.sizes.first().copied().unwrap_or(1)
    }

    pub fn ranks(&self) -> u32 {
        self.sizes.iter().product()
    }

    fn coordinates(&self, mut rank: u32) -> Vec<u32> {
        let mut coordinates = vec![0; self.sizes.len()];
        for (coordinate, size) in coordinates.iter_mut().zip(&self.sizes).rev() {
            (*coordinate, rank) = (rank % size, rank / size);
        }
        coordinates
    }

    /// The first rank that is a replica of `rank`.
    pub fn original(&self, rank: u32) -> u32 {
        let dims = self.coordinates(rank).into_iter().zip(&self.sizes).zip(&self.matters);
        dims.fold(0, |rank, ((coordinate, size), &matters)| rank * size + coordinate * u32::from(matters))
    }

    /// Hosts whose ranks have the same originals have the same boxes.
    pub fn originals(&self, ranks: impl IntoIterator<Item = u32>) -> BTreeSet<u32> {
        ranks.into_iter().map(|rank| self.original(rank)).collect()
    }

    pub fn parts(&self, rank: u32) -> Vec<Part> {
        let coordinates = self.coordinates(rank);
        self.series.iter().filter_map(|series| self.part(series, &coordinates)).collect()
    }

    fn part(&self, series: &Series, coordinates: &[u32]) -> Option<Part> {
        let (rule, tensor) = (&self.rules[series.rule], &self.tensors[series.entry]);
        let holds = |index: &u64| {
            rule.only.iter().all(|(&dim, only)| match *only {
                Only::At(coordinate) => coordinate == u64::from(coordinates[dim]),
                Only::ByIndex => index % u64::from(self.sizes[dim]) == u64::from(coordinates[dim]),
            })
        };
        // The solutions of congruences are evenly spaced, and repeat within the number of ranks.
        let mut held = series.indices.clone().take(2 * self.ranks() as usize).filter(holds);
        let first = held.next()?;
        let step = held.next().unwrap_or(series.indices.end) - first;

        let (mut offset, mut size) = (vec![0; tensor.shape.len()], tensor.shape.clone());
        for (dim, placement) in rule.placements.iter().enumerate() {
            if let Placement::Split(axis) = *placement {
                let piece = size[axis].div_ceil(self.sizes[dim].into());
                let start = size[axis].min(piece * u64::from(coordinates[dim]));
                offset[axis] += start;
                size[axis] = piece.min(size[axis] - start);
            }
        }
        Some(Part {
            name: tensor.name.clone(),
            entry: series.entry as u64,
            first,
            step,
            count: (series.indices.end - first).div_ceil(step),
            dtype: tensor.dtype,
            shape: tensor.shape.clone(),
            offset,
            size,
        })
    }

    /// The size of the union of the ranks' boxes.
    pub fn union_bytes(&self, ranks: &BTreeSet<u32>) -> u64 {
        let coordinates: Vec<_> = ranks.iter().map(|&rank| self.coordinates(rank)).collect();
        let of_series = |series| {
            // Within a series, two ranks hold either the same tensors or none in common.
            let mut by_first = HashMap::<u64, Vec<Part>>::new();
            for part in coordinates.iter().filter_map(|coordinates| self.part(series, coordinates)) {
                by_first.entry(part.first).or_default().push(part);
            }
            let bytes = |parts: Vec<Part>| {
                // Within a series, two ranks' boxes are equal or disjoint.
                let distinct: HashMap<_, _> =
                    parts.iter().map(|part| ((&part.offset, &part.size), part.bytes())).collect();
                distinct.values().sum::<u64>()
            };
            by_first.into_values().map(bytes).sum::<u64>()
        };
        self.series.iter().map(of_series).sum()
    }
}

fn check_rule(rule: &RuleEntry, sizes: &[u32]) -> Result<glob::Pattern, String> {
    if rule.placements.len() != sizes.len() {
        return Err(format!("placements: needs one for each of the mesh's {} dimensions", sizes.len()));
    }
    for (&dim, only) in &rule.only {
        let size = sizes.get(dim).ok_or_else(|| format!("only: the mesh has no dimension {dim}"))?;
        if let Only::At(coordinate) = *only
            && coordinate >= u64::from(*size)
        {
            return Err(format!("only: mesh dimension {dim} has no coordinate {coordinate}"));
        }
    }
    glob::Pattern::new(&rule.glob).map_err(|error| format!("match: {}", error.msg))
}

fn check_fit(rule: &RuleEntry, name: &str, dimensions: usize) -> Result<(), String> {
    rule.placements.iter().try_for_each(|placement| match *placement {
        Placement::Split(axis) if axis >= dimensions => {
            Err(format!("placements: tensor {name:?} has no dimension {axis}"))
        }
        _ => Ok(()),
    })
}
