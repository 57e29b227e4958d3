//! The lossless code of whole weights, for links and disks. See `journal/coding-whole-bytes.md`.
//!
//! A weight's sign and mantissa are as good as random, and its exponent takes few values. So only exponents are coded, a
//! *block* at a time. A sample of the block says which kind of float it has, so nobody needs a dtype.
//!
//! | Bytes of a block | Contents |
//! |---|---|
//! | 0 | Its [`Form`], 0 if its body is the plain bytes, or 5 if it is [`planes`] |
//! | 1 | The lowest of the 16 exponents that are ranked |
//! | 2..4 | Its plain length less one, little-endian |
//! | 4..8 | The length of its body, which [`rungs`] describes |
//!
//! The two copies of an extent mend each other byte by byte. So the same bytes must give the same block on every
//! processor and in every release, which makes the encoder's choices a part of the stored format.

mod planes;
mod rungs;
mod sample;
#[cfg(test)]
mod tests;

use std::cell::RefCell;

use crate::kernel::vectors::{GROUP, Level, Vectors, with_vectors};

/// The most plain bytes in a block.
pub const BLOCK_BYTES: usize = 64 << 10;
/// The length of a block's head. No block is longer than that and its plain bytes.
pub const HEAD_BYTES: usize = 8;
/// How many of a payload's blocks are sampled to tell whether it is worth coding.
const SAMPLED_BLOCKS: usize = 4;

/// A kind of float, with its number in a block's head.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Form {
    Bf16 = 1,
    /// e4m3. It also serves e5m2, of whose exponent it codes the upper four bits.
    Fp8 = 2,
    F32 = 3,
    F16 = 4,
}

/// What a block's head has in place of a form, if its body is [`planes`].
const PLANES: u8 = 5;

/// In the order in which they are tried.
const FORMS: [Form; 4] = [Form::Bf16, Form::Fp8, Form::F32, Form::F16];

/// Evaluates `$body` with a form's constants: the bytes of an element, and the bits that its exponent takes.
macro_rules! with_form {
    ($form:expr, |$width:ident, $bits:ident| $body:expr) => {
        match $form {
            Form::Bf16 => with_form!(@ $width = 2, $bits = 8, $body),
            Form::Fp8 => with_form!(@ $width = 1, $bits = 4, $body),
            Form::F32 => with_form!(@ $width = 4, $bits = 8, $body),
            Form::F16 => with_form!(@ $width = 2, $bits = 5, $body),
        }
    };
    (@ $width:ident = $bytes:literal, $bits:ident = $count:literal, $body:expr) => {{
        const $width: usize = $bytes;
        const $bits: usize = $count;
        $body
    }};
}
use with_form;

/// Room for the ranks of two rungs. Whole groups are read and written, so each has one more past the end.
#[repr(align(64))]
struct Scratch([[u8; BLOCK_BYTES + GROUP]; 2]);

thread_local! {
    static SCRATCH: RefCell<Box<Scratch>> = RefCell::new(Box::new(Scratch([[0; _]; _])));
}

/// Whether this processor codes a byte in less time than the cipher and the kernel take for the part that is saved.
pub fn pays_for_itself() -> bool {
    match Level::default() {
        #[cfg(target_arch = "x86_64")]
        Level::Avx512(_) => true,
        _ => false,
    }
}

/// Whether any of a few samples of these bytes would shrink. It takes some microseconds.
pub fn is_worth_coding(plain: &[u8]) -> bool {
    sampled_blocks(plain).any(|block| sample::choose(block).is_some())
}

/// [`is_worth_coding`] for [`encode_tightly`].
pub fn is_worth_coding_tightly(plain: &[u8]) -> bool {
    is_worth_coding(plain) || sampled_blocks(plain).any(|block| planes::may_beat(block, block.len()))
}

fn sampled_blocks(plain: &[u8]) -> impl Iterator<Item = &[u8]> {
    let blocks = plain.chunks(BLOCK_BYTES);
    let step = blocks.len().div_ceil(SAMPLED_BLOCKS).max(1);
    blocks.step_by(step)
}

/// The room that [`encode`] needs.
pub const fn max_coded_len(plain_len: usize) -> usize {
    plain_len + plain_len.div_ceil(BLOCK_BYTES) * HEAD_BYTES
}

/// Writes the blocks of these bytes end to end, and gives their length.
pub fn encode(plain: &[u8], out: &mut [u8]) -> usize {
    encode_with(Level::default(), plain, out)
}

/// [`encode`], but a block becomes [`planes`] if that is shorter. Such a block takes ten times as long, and may differ
/// between releases. So this is for thin links, and never for disks.
pub fn encode_tightly(plain: &[u8], out: &mut [u8]) -> usize {
    let mut end = 0;
    for block in plain.chunks(BLOCK_BYTES) {
        let mut len = encode(block, &mut out[end..]) - HEAD_BYTES;
        let (head, body) = out[end..][..HEAD_BYTES + len].split_at_mut(HEAD_BYTES);
        if let Some(shorter) = planes::replace(block, body) {
            len = shorter;
            write_head(head, [PLANES, 0], block.len(), len);
        }
        end += HEAD_BYTES + len;
    }
    end
}

fn write_head(head: &mut [u8], form_and_lowest: [u8; 2], plain_len: usize, body_len: usize) {
    head[..2].copy_from_slice(&form_and_lowest);
    head[2..4].copy_from_slice(&((plain_len - 1) as u16).to_le_bytes());
    head[4..].copy_from_slice(&(body_len as u32).to_le_bytes());
}

fn encode_with(level: Level, plain: &[u8], out: &mut [u8]) -> usize {
    let mut end = 0;
    for block in plain.chunks(BLOCK_BYTES) {
        let (head, body) = out[end..][..HEAD_BYTES + block.len()].split_at_mut(HEAD_BYTES);
        let coded = sample::choose(block).and_then(|(form, ranking)| {
            let len = SCRATCH.with_borrow_mut(|scratch| {
                with_form!(form, |WIDTH, BITS| with_vectors!(level, |vectors| {
                    rungs::encode::<_, WIDTH, BITS>(vectors, &ranking, block, &mut scratch.0[0], body)
                }))
            });
            Some((form as u8, ranking.lowest, len?))
        });
        let (form, lowest, len) = coded.unwrap_or_else(|| {
            body.copy_from_slice(block);
            (0, 0, block.len())
        });
        write_head(head, [form, lowest], block.len(), len);
        end += HEAD_BYTES + len;
    }
    end
}

/// Fills `plain` from the blocks at the start of `coded`, and gives their length.
///
/// Damage gives `None` or wrong bytes, so the caller must check them.
pub fn decode(coded: &[u8], plain: &mut [u8]) -> Option<usize> {
    decode_with(Level::default(), coded, plain)
}

fn decode_with(level: Level, coded: &[u8], mut plain: &mut [u8]) -> Option<usize> {
    let mut rest = coded;
    while !plain.is_empty() {
        let head = Head::parse(rest.split_off(..HEAD_BYTES)?.first_chunk()?)?;
        head.decode_with(level, rest.split_off(..head.body_len)?, plain.split_off_mut(..head.plain_len)?)?;
    }
    Some(coded.len() - rest.len())
}

/// What a block says of itself.
#[derive(Clone, Copy, Debug)]
pub struct Head {
    form: Option<Form>,
    lowest: u8,
    /// The length of its plain bytes: from 1 to [`BLOCK_BYTES`].
    pub plain_len: usize,
    /// How many bytes follow the head, which is no more.
    pub body_len: usize,
}

impl Head {
    /// Gives `None` for bytes that no encoder writes.
    pub fn parse(&[form, lowest, a, b, ref body_len @ ..]: &[u8; HEAD_BYTES]) -> Option<Self> {
        let plain_len = usize::from(u16::from_le_bytes([a, b])) + 1;
        let body_len = u32::from_le_bytes(*body_len) as usize;
        let known = FORMS.into_iter().find(|known| *known as u8 == form);
        let is_coded = known.is_some() || form == PLANES;
        let is_valid = if is_coded { body_len < plain_len } else { form == 0 && body_len == plain_len };
        is_valid.then_some(Self { form: known, lowest, plain_len, body_len })
    }

    /// Whether the body is the plain bytes.
    pub fn is_plain(&self) -> bool {
        self.body_len == self.plain_len
    }

    /// [`decode`] for one block, with slices of the head's lengths.
    pub fn decode(&self, body: &[u8], plain: &mut [u8]) -> Option<()> {
        self.decode_with(Level::default(), body, plain)
    }

    fn decode_with(&self, level: Level, body: &[u8], plain: &mut [u8]) -> Option<()> {
        assert_eq!((body.len(), plain.len()), (self.body_len, self.plain_len));
        if self.is_plain() {
            plain.copy_from_slice(body);
            return Some(());
        }
        let Some(form) = self.form else { return planes::decode(body, plain) };
        SCRATCH.with_borrow_mut(|scratch| {
            with_form!(form, |WIDTH, BITS| with_vectors!(level, |vectors| {
                rungs::decode::<_, WIDTH, BITS>(vectors, self.lowest, body, scratch, plain)
            }))
        })
    }
}
