//! Payloads that cross a link as the blocks of [`floats`]. See `journal/coding-whole-bytes.md`.
//!
//! Both ends work on a few blocks at a time, so that the coded bytes never leave a core's cache.

use std::{cell::Cell, io};

use reshard_plan::floats::{self, BLOCK_BYTES, HEAD_BYTES, Head};

use crate::stream::Stream;

/// How many plain bytes are coded for one write. Those of bf16 then nearly fill a batch of TLS records.
const BATCH_BYTES: usize = 5 * BLOCK_BYTES;

thread_local! {
    /// The batch that a sender gave up last. A new one would be zeroed and faulted in.
    static SPARE: Cell<Vec<u8>> = const { Cell::new(Vec::new()) };
}

/// Writes `head`, and then the blocks of `plain`. It gives the bytes that it wrote.
pub(crate) async fn write(stream: &mut Stream, mut head: &[u8], plain: &[u8]) -> io::Result<usize> {
    let (mut coded, mut written) = (SPARE.take(), head.len());
    coded.resize(floats::max_coded_len(BATCH_BYTES), 0);
    for batch in plain.chunks(BATCH_BYTES).chain(plain.is_empty().then_some(plain)) {
        let len = floats::encode(batch, &mut coded);
        stream.write(std::mem::take(&mut head), &coded[..len], None).await?;
        written += len;
    }
    SPARE.set(coded);
    Ok(written)
}

/// Reads blocks, one at a time and only as their bytes are asked for.
#[derive(Default)]
pub(crate) struct BlockDecoder {
    coded: Vec<u8>,
    plain: Vec<u8>,
    taken: usize,
    /// How many bytes it has taken from the stream since this was last cleared.
    pub read_bytes: usize,
}

impl BlockDecoder {
    /// Whether the last block had more bytes than were asked for.
    pub fn has_more(&self) -> bool {
        self.taken < self.plain.len()
    }

    /// Shows `visit` the next `len` plain bytes, in pieces.
    pub async fn visit(
        &mut self,
        stream: &mut Stream,
        mut len: usize,
        mut visit: impl FnMut(&[u8]),
    ) -> io::Result<()> {
        while len > 0 {
            if !self.has_more() {
                let head = self.read_head(stream).await?;
                self.hold_block(stream, head).await?;
            }
            let piece = self.take(len);
            visit(piece);
            len -= piece.len();
        }
        Ok(())
    }

    /// Fills `into` with the next plain bytes. A block that fits is decoded in place.
    pub async fn read(&mut self, stream: &mut Stream, mut into: &mut [u8]) -> io::Result<()> {
        while !into.is_empty() {
            if !self.has_more() {
                let head = self.read_head(stream).await?;
                if let Some(plain) = into.split_off_mut(..head.plain_len) {
                    read_body(stream, head, &mut self.coded, plain).await?;
                    continue;
                }
                self.hold_block(stream, head).await?;
            }
            let piece = self.take(into.len());
            into.split_off_mut(..piece.len()).expect("no more is taken than is left").copy_from_slice(piece);
        }
        Ok(())
    }

    fn take(&mut self, most: usize) -> &[u8] {
        let start = self.taken;
        self.taken = self.plain.len().min(start + most);
        &self.plain[start..self.taken]
    }

    async fn read_head(&mut self, stream: &mut Stream) -> io::Result<Head> {
        let mut bytes = [0; HEAD_BYTES];
        stream.read_exact(&mut bytes).await?;
        let head = Head::parse(&bytes).ok_or_else(damaged)?;
        self.read_bytes += HEAD_BYTES + head.body_len;
        Ok(head)
    }

    async fn hold_block(&mut self, stream: &mut Stream, head: Head) -> io::Result<()> {
        self.plain.resize(head.plain_len, 0);
        self.taken = 0;
        read_body(stream, head, &mut self.coded, &mut self.plain).await
    }
}

async fn read_body(stream: &mut Stream, head: Head, coded: &mut Vec<u8>, plain: &mut [u8]) -> io::Result<()> {
    if head.is_plain() {
        return stream.read_exact(plain).await;
    }
    coded.resize(coded.len().max(head.plain_len), 0);
    stream.read_exact(&mut coded[..head.body_len]).await?;
    head.decode(&coded[..head.body_len], plain).ok_or_else(damaged)
}

fn damaged() -> io::Error {
    io::Error::other("sent a coded block that is damaged")
}
