//! Turns all ranks' declarations into a layout's record.
//!
//! The work follows the distinct schemas and the classes, never ranks × tensors.

use std::cmp::Reverse;

use reshard_base::{Context, Error, Result};

use crate::{
    Declaration, MAX_LAYOUT_BOXES,
    class::{Class, Replica},
    codec::{Interner, OrderedMap},
    declaration::{self, Holding, Holdings, Schema},
    layout::LayoutRecord,
    names::{self, Names},
    region::Region,
    tiling::{Flaw, Tiling},
};

/// The most memory that all ranks' decompressed declarations may take.
const MAX_PARSED_BYTES: usize = 2 << 30;

struct Parsed {
    /// Each distinct schema, with the ranks that gave it.
    schemas: Vec<(Schema, Vec<u32>)>,
    holdings: Vec<Holdings>,
}

/// One more schema that lists a tensor. Tensors whose chains of mentions end alike are held alike.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Mention {
    before: Option<u32>,
    schema: u32,
    holding: u32,
}

#[derive(Clone, Copy)]
enum Entry<'a> {
    Tensor { last_mention: u32 },
    Alias { target: &'a str },
}

/// Readers start on an extent once it is stored, so a model in few extents is sent and then fetched, where
/// one in many is both at once.
const WANTED_EXTENTS: u64 = 32;
/// Smaller extents aren't worth a sync each.
const MIN_EXTENT_BYTES: u64 = 2 << 20;
/// But a job with many writers has many reader hosts, and each needs several extents to own. So for each this many
/// writers it gets as many extents again, which may be that much smaller, up to the second number of times.
const WRITERS_PER_MULTIPLE: u64 = 8;
const MAX_MULTIPLE: u64 = 4;

fn wanted_extent_bytes(model_bytes: u64, writers: usize) -> u64 {
    let multiple = (writers as u64 / WRITERS_PER_MULTIPLE).clamp(1, MAX_MULTIPLE);
    ((model_bytes / WANTED_EXTENTS).max(MIN_EXTENT_BYTES) / multiple).next_power_of_two()
}

/// Every name, with the first rank that gave it.
type Entries<'a> = OrderedMap<&'a str, (Entry<'a>, u32)>;

pub(crate) fn seal(ranks: &[Declaration], extent_bytes: u64) -> Result<LayoutRecord> {
    let parsed = parse(ranks)?;
    let (mut entries, mentions) = list_tensors(&parsed);
    add_aliases(&parsed, &mut entries)?;
    entries.sort_by(|a, _, b, _| names::compare(a, b));

    let (mut names, mut tensors, mut aliases) = (Names::default(), Vec::new(), Vec::new());
    let mut class_by_mention = vec![None; mentions.len()];
    let (mut classes, mut boxes) = (OrderedMap::default(), 0);
    for (index, (&name, &(entry, _))) in entries.iter().enumerate() {
        names.push(name);
        let last_mention = match entry {
            Entry::Tensor { last_mention } => last_mention,
            Entry::Alias { target } => {
                let target = entries.get_index_of(target).expect("aliases were checked");
                aliases.push((index as u32, target as u32));
                continue;
            }
        };
        let number = match class_by_mention[last_mention as usize] {
            Some(number) => number,
            None => {
                let holders = holders(&parsed, &mentions, last_mention);
                let class = holders.and_then(classify).context(|| format!("tensor {name:?}"))?;
                boxes += class.owners.len() + class.replicas.iter().map(|r| r.ranks.len()).sum::<usize>();
                check_boxes(boxes)?;
                classes.insert_full(class.encode(), class).0 as u32
            }
        };
        class_by_mention[last_mention as usize] = Some(number);
        tensors.push(number);
    }
    names.check_limits()?;

    let mut classes: Vec<Class> = classes.into_values().collect();
    tensors.iter().for_each(|&class| classes[class as usize].members += 1);
    divide(&mut classes)?;
    balance(&mut classes, ranks.len());
    let model_bytes = classes.iter().flat_map(Class::block_bytes).fold(0, u64::saturating_add);
    let extent_bytes = match model_bytes > MIN_EXTENT_BYTES {
        true => extent_bytes.min(wanted_extent_bytes(model_bytes, ranks.len())),
        false => extent_bytes,
    };
    let classes = classes.iter().map(Class::encode).collect();
    let world_size = ranks.len() as u32;
    Ok(LayoutRecord { world_size, extent_bytes, names: names.encode(), tensors, aliases, classes })
}

fn parse(ranks: &[Declaration]) -> Result<Parsed> {
    declaration::check_world_size(ranks.len())?;
    let mut parsed = Parsed { schemas: Vec::new(), holdings: Vec::new() };
    let (mut seen, mut memory_bytes) = (Interner::default(), 0);
    for (rank, declaration) in ranks.iter().enumerate() {
        if declaration.world_size() as usize != ranks.len() {
            return Err(Error::invalid(format!(
                "rank {rank} gives world size {}, but the group has {} ranks",
                declaration.world_size(),
                ranks.len()
            )));
        }
        let (number, is_new) = seen.insert_full(declaration.schema_bytes());
        if is_new {
            let schema = declaration.schema().context(|| format!("rank {rank}"))?;
            let aliases = schema.aliases.iter().flat_map(|(alias, target)| [&alias[..], target]);
            let names = schema.names.iter().chain(aliases);
            memory_bytes += names.map(|name| name.len() + size_of::<String>()).sum::<usize>();
            parsed.schemas.push((schema, Vec::new()));
        }
        parsed.schemas[number].1.push(rank as u32);
        let holdings = declaration.holdings().context(|| format!("rank {rank}"))?;
        memory_bytes += holdings.memory_bytes();
        parsed.holdings.push(holdings);
        if memory_bytes > MAX_PARSED_BYTES {
            return Err(Error::invalid(format!(
                "the declarations up to rank {rank} are over the limit of {MAX_PARSED_BYTES} bytes"
            )));
        }
    }
    Ok(parsed)
}

fn list_tensors(parsed: &Parsed) -> (Entries<'_>, Interner<Mention>) {
    let (mut entries, mut mentions) = (Entries::default(), Interner::default());
    for (number, (schema, ranks)) in parsed.schemas.iter().enumerate() {
        for (name, &holding) in schema.names.iter().zip(&schema.holdings) {
            let mut mention = |before| {
                let mention = Mention { before, schema: number as u32, holding };
                mentions.insert_full(mention).0 as u32
            };
            match entries.get_mut(name) {
                Some((Entry::Tensor { last_mention }, _)) => *last_mention = mention(Some(*last_mention)),
                _ => _ = entries.insert(name, (Entry::Tensor { last_mention: mention(None) }, ranks[0])),
            }
        }
    }
    (entries, mentions)
}

/// A rank need not repeat an alias that another gives, since it may hold nothing of the target.
fn add_aliases<'a>(parsed: &'a Parsed, entries: &mut Entries<'a>) -> Result<()> {
    for (schema, ranks) in &parsed.schemas {
        let rank = ranks[0];
        for (alias, target) in &schema.aliases {
            let first = *entries.entry(alias).or_insert((Entry::Alias { target }, rank));
            let problem = match first {
                (Entry::Tensor { .. }, other) => format!("rank {other} gives it as a tensor"),
                (Entry::Alias { target: theirs }, other) if theirs != target => {
                    format!("rank {other} makes it an alias of {theirs:?}")
                }
                _ if matches!(entries.get(&target[..]), Some((Entry::Tensor { .. }, _))) => continue,
                _ => format!("no rank gives a tensor named {target:?}"),
            };
            return Err(Error::invalid(format!(
                "rank {rank} makes {alias:?} an alias of {target:?}, but {problem}"
            )));
        }
    }
    Ok(())
}

/// What each rank that lists a tensor holds of it, in rank order.
fn holders(parsed: &Parsed, mentions: &Interner<Mention>, last: u32) -> Result<Vec<(u32, Holding)>> {
    let at = |number: u32| mentions[number as usize];
    let mut holders = Vec::new();
    for mention in std::iter::successors(Some(at(last)), |mention| mention.before.map(at)) {
        for &rank in &parsed.schemas[mention.schema as usize].1 {
            let holding = parsed.holdings[rank as usize].get(mention.holding);
            holders.push((rank, holding.context(|| format!("rank {rank}"))?));
        }
    }
    holders.sort_by_key(|&(rank, _)| rank);
    Ok(holders)
}

/// Checks that holdings agree and tile their tensor. The class has no members yet.
fn classify(holders: Vec<(u32, Holding)>) -> Result<Class> {
    let (first, Holding { dtype, shape, .. }) = &holders[0];
    let mut boxes: Vec<(&Region, u32)> = Vec::with_capacity(holders.len());
    for (rank, holding) in &holders {
        let disagree = |what: &str, a: String, b: String| {
            Err(Error::invalid(format!("rank {first} gives {what} {a}, but rank {rank} gives {b}")))
        };
        if holding.dtype != *dtype {
            return disagree("dtype", dtype.to_string(), holding.dtype.to_string());
        }
        if holding.shape != *shape {
            return disagree("shape", format!("{shape:?}"), format!("{:?}", holding.shape));
        }
        boxes.extend(holding.boxes.iter().map(|region| (region, *rank)));
    }
    boxes.sort();
    let (mut cells, mut owners, mut replicas) = (Vec::new(), Vec::new(), Vec::new());
    for same in boxes.chunk_by(|a, b| a.0 == b.0) {
        if same.len() > 1 {
            let ranks = same.iter().map(|&(_, rank)| rank).collect();
            replicas.push(Replica { cell: cells.len() as u32, ranks });
        }
        cells.push(same[0].0.clone());
        owners.push(same[0].1);
    }
    let tiling = Tiling::new(shape, cells).map_err(|flaw| describe(flaw, &boxes, &holders))?;
    let (dtype, shape) = (*dtype, shape.clone());
    Ok(Class { dtype, shape, tiling, replicas, members: 0, parts: 1, owners, offsets: Vec::new() })
}

fn describe(flaw: Flaw, boxes: &[(&Region, u32)], holders: &[(u32, Holding)]) -> Error {
    const LISTED_RANKS: usize = 8;
    let cells: Vec<_> = boxes.chunk_by(|a, b| a.0 == b.0).map(|same| same[0]).collect();
    Error::invalid(match flaw {
        Flaw::Overlap(a, b) => format!(
            "the box {:?} of rank {} partly overlaps the box {:?} of rank {}",
            cells[a].0, cells[a].1, cells[b].0, cells[b].1
        ),
        Flaw::Gap(element) => {
            let distance = |region: &Region| -> u64 {
                let spans = region.0.iter().zip(&element);
                spans.map(|(span, &at)| at.abs_diff(at.clamp(span.start, span.end - 1))).sum()
            };
            let hint = match cells.iter().min_by_key(|(region, _)| distance(region)) {
                Some((region, rank)) => format!("the nearest box is {region:?} of rank {rank}"),
                None => {
                    let ranks: Vec<_> = holders.iter().take(LISTED_RANKS).map(|(rank, _)| rank).collect();
                    format!("its shards are all empty, as on ranks {ranks:?}")
                }
            };
            let shape = &holders[0].1.shape;
            format!("there is a gap: no rank holds element {element:?} of shape {shape:?}; {hint}")
        }
    })
}

fn check_boxes(boxes: usize) -> Result<()> {
    if boxes > MAX_LAYOUT_BOXES {
        return Err(Error::invalid(format!(
            "the layout is over the limit of {MAX_LAYOUT_BOXES} distinct boxes"
        )));
    }
    Ok(())
}

/// Gives each class a part for each holder of its most replicated cell.
fn divide(classes: &mut [Class]) -> Result<()> {
    let mut blocks = 0;
    for class in classes {
        let holders = class.replicas.iter().map(|replica| replica.ranks.len()).max().unwrap_or(1);
        let parts = holders.min(class.members as usize);
        blocks += class.owners.len() * parts;
        check_boxes(blocks)?;
        class.parts = parts as u32;
        class.owners = class.owners.iter().flat_map(|&owner| std::iter::repeat_n(owner, parts)).collect();
    }
    Ok(())
}

/// Gives the replicated blocks, largest first, to whichever holder owns the fewest bytes.
fn balance(classes: &mut [Class], world_size: usize) {
    let (mut loads, mut shared) = (vec![0u64; world_size], Vec::new());
    for (number, class) in classes.iter().enumerate() {
        for (block, bytes) in class.block_bytes().enumerate() {
            if class.replica(block / class.parts as usize).is_some() {
                shared.push((bytes, number, block));
            } else {
                let load = &mut loads[class.owners[block] as usize];
                *load = load.saturating_add(bytes);
            }
        }
    }
    shared.sort_by_key(|&(bytes, ..)| Reverse(bytes));
    for (bytes, number, block) in shared {
        let class = &mut classes[number];
        let holders = class.replica(block / class.parts as usize).into_iter().flat_map(|r| &r.ranks);
        let owner = *holders.min_by_key(|&&rank| loads[rank as usize]).expect("a replica has holders");
        loads[owner as usize] = loads[owner as usize].saturating_add(bytes);
        class.owners[block] = owner;
    }
}
