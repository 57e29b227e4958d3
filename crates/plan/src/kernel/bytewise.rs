//! What [the code of whole floats](crate::floats) takes from the processor, beside [`Vectors`].

#[cfg(target_arch = "x86_64")]
mod x86;

use super::vectors::{GROUP, Group, Portable, Vectors};

/// Two bytes for each lane of a group.
pub(crate) type Pairs = [u8; 2 * GROUP];

/// Operations on each byte of a group. The default methods are the portable ones.
pub(crate) trait Bytewise: Vectors {
    /// The low and the high bytes of little-endian pairs, each of which is first rotated left by one bit if `TURNS`.
    #[inline(always)]
    fn unzip<const TURNS: bool>(self, pairs: &Pairs) -> [Group; 2] {
        let mut halves = [[0; GROUP]; 2];
        for lane in 0..GROUP {
            let pair = u16::from_le_bytes([pairs[2 * lane], pairs[2 * lane + 1]]).rotate_left(TURNS.into());
            (halves[0][lane], halves[1][lane]) = (pair as u8, (pair >> 8) as u8);
        }
        halves
    }

    /// Undoes [`Self::unzip`].
    #[inline(always)]
    fn zip<const TURNS: bool>(self, low: &Group, high: &Group, pairs: &mut Pairs) {
        for lane in 0..GROUP {
            let pair = u16::from_le_bytes([low[lane], high[lane]]).rotate_right(TURNS.into());
            (pairs[2 * lane], pairs[2 * lane + 1]) = (pair as u8, (pair >> 8) as u8);
        }
    }

    /// The same byte in every lane.
    #[inline(always)]
    fn splat(self, byte: u8) -> Group {
        [byte; GROUP]
    }

    /// Wrapping sums.
    #[inline(always)]
    fn add(self, bytes: &Group, others: &Group) -> Group {
        each(|lane| bytes[lane].wrapping_add(others[lane]))
    }

    /// The lesser of each two.
    #[inline(always)]
    fn min(self, bytes: &Group, others: &Group) -> Group {
        each(|lane| bytes[lane].min(others[lane]))
    }

    /// Shifts each byte down by three bits, and keeps these `bits` of the result, which are among its lowest five.
    #[inline(always)]
    fn lower(self, bytes: &Group, bits: u8) -> Group {
        each(|lane| bytes[lane] >> 3 & bits)
    }

    /// Undoes [`Self::lower`], with zeros for what that has dropped.
    #[inline(always)]
    fn raise(self, bytes: &Group, bits: u8) -> Group {
        each(|lane| (bytes[lane] & bits) << 3)
    }

    /// Replaces each byte under 16 by its entry in a table.
    #[inline(always)]
    fn swap_small(self, bytes: &Group, table: &[u8; 16]) -> Group {
        each(|lane| {
            let entry = table[usize::from(bytes[lane] % 16)];
            if bytes[lane] < 16 { entry } else { bytes[lane] }
        })
    }
}

impl Bytewise for Portable {}

#[inline(always)]
fn each(byte: impl Fn(usize) -> u8) -> Group {
    let mut bytes = [0; GROUP];
    for lane in 0..GROUP {
        bytes[lane] = byte(lane);
    }
    bytes
}
