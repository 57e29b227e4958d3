//! Bytes in order over a socket, with or without TLS.

use std::{
    cell::Cell,
    io::{self, BufRead, ErrorKind::WouldBlock, IoSlice, Read, Write},
    os::fd::BorrowedFd,
    time::Duration,
};

use tokio::io::Interest;

use crate::link::{Link, Patient};

/// The read buffer of an idle connection. Without TLS, longer reads bypass it.
const SMALL_BUFFER_BYTES: usize = 4 << 10;
/// How much TLS moves per system call: many records, yet few enough to stay in a core's cache.
pub(crate) const TLS_BATCH_BYTES: usize = 256 << 10;

/// The longest TLS record, with its header and tag.
const MAX_RECORD_BYTES: usize = 17 << 10;

/// How much of a plain payload is visited at a time. It stays in a core's cache.
const PIECE_BYTES: usize = 256 << 10;

thread_local! {
    static PIECE: Cell<Vec<u8>> = const { Cell::new(Vec::new()) };
    /// The large read buffer that a connection gave up last. A new one would be zeroed and faulted in.
    static SPARE: Cell<Vec<u8>> = const { Cell::new(Vec::new()) };
}

/// Bytes that were read from the socket and not yet used.
#[derive(Default)]
struct Inbox {
    bytes: Vec<u8>,
    start: usize,
    end: usize,
}

impl Inbox {
    fn unread(&self) -> &[u8] {
        &self.bytes[self.start..self.end]
    }

    /// Reads from the socket, with room for `room` bytes or more, unless some are still unread.
    fn try_fill(&mut self, socket: &mut Patient, room: usize) -> io::Result<()> {
        if self.start == self.end {
            if self.bytes.len() < room {
                self.bytes = if room > SMALL_BUFFER_BYTES { SPARE.take() } else { Vec::new() };
                self.bytes.resize(room, 0);
            }
            (self.start, self.end) = (0, socket.try_read(&mut self.bytes)?);
        }
        Ok(())
    }

    fn try_read(&mut self, socket: &mut Patient, into: &mut [u8]) -> io::Result<usize> {
        if self.start == self.end && into.len() >= SMALL_BUFFER_BYTES {
            return socket.try_read(into);
        }
        self.try_fill(socket, SMALL_BUFFER_BYTES)?;
        let count = self.unread().read(into)?;
        self.start += count;
        Ok(count)
    }

    fn try_visit(
        &mut self,
        socket: &mut Patient,
        most: usize,
        mut visit: impl FnMut(&[u8]),
    ) -> io::Result<usize> {
        if let count @ 1.. = self.unread().len().min(most) {
            visit(&self.unread()[..count]);
            self.start += count;
            return Ok(count);
        }
        if let Some(visited) = socket.try_visit(most, &mut visit) {
            return visited;
        }
        let mut piece = PIECE.take();
        piece.resize(PIECE_BYTES, 0);
        let count = self
            .try_read(socket, &mut piece[..most.min(PIECE_BYTES)])
            .inspect(|&count| visit(&piece[..count]));
        PIECE.set(piece);
        count
    }

    /// Hands rustls some more ciphertext, in the hope of `wanted` bytes of plaintext.
    fn try_feed(
        &mut self,
        socket: &mut Patient,
        tls: &mut rustls::Connection,
        wanted: usize,
    ) -> io::Result<()> {
        self.try_fill(
            socket,
            if wanted > SMALL_BUFFER_BYTES { TLS_BATCH_BYTES } else { SMALL_BUFFER_BYTES },
        )?;
        self.start += tls.read_tls(&mut self.unread())?;
        match tls.process_new_packets() {
            // We never send close_notify: frames and payloads have lengths, which show any truncation.
            Ok(state) if state.peer_has_closed() => Err(io::ErrorKind::UnexpectedEof.into()),
            Ok(_) => Ok(()),
            Err(error) => Err(io::Error::other(format!("TLS failed: {error}"))),
        }
    }
}

/// The plaintext that rustls has ready.
fn decrypted(tls: &mut rustls::Connection) -> &[u8] {
    tls.reader().into_first_chunk().unwrap_or_default()
}

pub(crate) struct Stream {
    pub socket: Patient,
    /// The version of the protocol, once the handshake has settled it.
    pub protocol: u16,
    /// What the peer said of itself in the handshake.
    pub introduction: Option<std::sync::Arc<reshard_base::Introduction>>,
    /// Whether the client has opened it to carry many calls.
    pub is_shared: bool,
    /// Whether its messages and its frames' headers are followed by [checksums](crate::checksums).
    pub has_checksums: bool,
    /// Whether dropping it now discards what is unsent.
    pub cancels_on_drop: bool,
    tls: Option<Box<rustls::Connection>>,
    inbox: Inbox,
    /// What the socket didn't take of an [`Stream::offer`]. With TLS, rustls keeps it instead.
    owed: Vec<u8>,
}

impl Stream {
    pub fn new(link: Box<dyn Link>, patience: Duration) -> Self {
        Self {
            has_checksums: link.has_checksums(),
            socket: Patient::new(link, patience),
            introduction: None,
            protocol: 0,
            is_shared: false,
            cancels_on_drop: false,
            tls: None,
            inbox: Inbox::default(),
            owed: Vec::new(),
        }
    }

    pub fn is_encrypted(&self) -> bool {
        self.tls.is_some() || self.socket.is_encrypted()
    }

    /// Completes the TLS handshake, and returns a value that only this channel's two ends know.
    pub async fn encrypt(&mut self, mut tls: rustls::Connection) -> io::Result<[u8; 32]> {
        // `write` bounds what is buffered.
        tls.set_buffer_limit(None);
        while tls.is_handshaking() {
            while tls.wants_write() {
                self.socket.patiently(Interest::WRITABLE, |socket| tls.write_tls(socket)).await?;
            }
            self.socket
                .patiently(Interest::READABLE, |socket| self.inbox.try_feed(socket, &mut tls, 0))
                .await?;
        }
        let binding = tls.export_keying_material([0; 32], b"EXPORTER-Channel-Binding", None);
        // A client's last handshake message leaves with its first write.
        self.tls = Some(Box::new(tls));
        binding.map_err(io::Error::other)
    }

    /// Waits until there is a byte to read. Cancel-safe.
    pub async fn readable(&mut self) -> io::Result<()> {
        let Self { socket, tls, inbox, .. } = self;
        let Some(tls) = tls else {
            return socket
                .patiently(Interest::READABLE, |socket| inbox.try_fill(socket, SMALL_BUFFER_BYTES))
                .await;
        };
        while decrypted(tls).is_empty() {
            socket.patiently(Interest::READABLE, |socket| inbox.try_feed(socket, tls, 0)).await?;
        }
        Ok(())
    }

    pub async fn read_exact(&mut self, mut into: &mut [u8]) -> io::Result<()> {
        self.take(into.len(), |socket, tls, inbox, _| {
            try_read(socket, tls, inbox, into).inspect(|&count| _ = into.split_off_mut(..count))
        })
        .await
    }

    /// Shows `visit` the next `len` bytes, in pieces.
    pub async fn visit(&mut self, len: usize, mut visit: impl FnMut(&[u8])) -> io::Result<()> {
        self.take(len, |socket, tls, inbox, left| try_visit(socket, tls, inbox, left, &mut visit)).await
    }

    /// Reads what has come. Part of a TLS record gives no bytes.
    pub fn try_read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        try_read(&mut self.socket, self.tls.as_deref_mut(), &mut self.inbox, into)
    }

    /// [`Stream::try_read`], for up to `most` bytes that `visit` sees in pieces.
    pub fn try_visit(&mut self, most: usize, visit: &mut dyn FnMut(&[u8])) -> io::Result<usize> {
        try_visit(&mut self.socket, self.tls.as_deref_mut(), &mut self.inbox, most, visit)
    }

    /// How many of the `left` bytes that are due must yet reach the socket. rustls may already hold most of a record.
    pub fn sure_to_come(&self, left: usize) -> usize {
        left.saturating_sub(if self.tls.is_some() { MAX_RECORD_BYTES } else { 0 })
    }

    /// Repeats `attempt`, which is told how many bytes are left, until it has taken them all.
    async fn take(
        &mut self,
        mut left: usize,
        mut attempt: impl FnMut(
            &mut Patient,
            Option<&mut rustls::Connection>,
            &mut Inbox,
            usize,
        ) -> io::Result<usize>,
    ) -> io::Result<()> {
        while left > 0 {
            self.socket.coming = self.sure_to_come(left);
            let Self { socket, tls, inbox, .. } = self;
            left -= socket
                .patiently(Interest::READABLE, |socket| attempt(socket, tls.as_deref_mut(), inbox, left))
                .await?;
        }
        self.socket.coming = 0;
        Ok(())
    }

    /// Takes `head` and `body` whole, when nothing is owed. It keeps what the socket has no room for, and then fails
    /// with `WouldBlock`. A body that is lent has one part, and no TLS.
    pub fn hand_over(&mut self, head: &[u8], body: &[&[u8]], is_lent: bool) -> io::Result<()> {
        let mut slices = Vec::from_iter([&head].into_iter().chain(body).map(|part| IoSlice::new(part)));
        if let Some(tls) = &mut self.tls {
            let taken = tls.writer().write_vectored(&slices)?;
            debug_assert_eq!(taken, slices.iter().map(|slice| slice.len()).sum::<usize>());
            return self.try_flush();
        }
        let mut rest = &mut slices[..];
        while !rest.is_empty() {
            let written = match &*rest {
                [head, _] if is_lent => self.socket.try_write_ahead(head),
                [body] if is_lent => self.socket.try_lend(body),
                _ => self.socket.try_write(rest, None),
            };
            let count = written.inspect_err(|_| rest.iter().for_each(|slice| self.owed.extend(&**slice)))?;
            IoSlice::advance_slices(&mut rest, count);
        }
        Ok(())
    }

    /// Writes what [`Stream::hand_over`] has kept.
    pub fn try_flush(&mut self) -> io::Result<()> {
        while let Some(tls) = self.tls.as_mut().filter(|tls| tls.wants_write()) {
            tls.write_tls(&mut self.socket)?;
        }
        while !self.owed.is_empty() {
            self.owed.drain(..self.socket.write(&self.owed)?);
        }
        Ok(())
    }

    /// Writes `head` and then `body`. `fd` needs a Unix socket, which never has TLS.
    pub async fn write(
        &mut self,
        head: &[u8],
        body: &[u8],
        mut fd: Option<BorrowedFd<'_>>,
    ) -> io::Result<()> {
        let mut slices = [IoSlice::new(&self.owed), IoSlice::new(head), IoSlice::new(body)];
        let mut rest = &mut slices[..];
        let Some(tls) = &mut self.tls else {
            while !rest.is_empty() {
                let count =
                    self.socket.patiently(Interest::WRITABLE, |socket| socket.try_write(rest, fd)).await?;
                IoSlice::advance_slices(&mut rest, count);
                fd = None;
            }
            self.owed.clear();
            return Ok(());
        };
        while !rest.is_empty() {
            // A short head shares a system call with the start of the body.
            let mut room = TLS_BATCH_BYTES;
            while room > 0 && !rest.is_empty() {
                let count = room.min(rest[0].len());
                tls.writer().write_all(&rest[0][..count])?;
                IoSlice::advance_slices(&mut rest, count);
                room -= count;
            }
            while tls.wants_write() {
                self.socket.patiently(Interest::WRITABLE, |socket| tls.write_tls(socket)).await?;
            }
        }
        Ok(())
    }

    /// Writes `head`, and lets the kernel send `body` from where it is. Not for TLS.
    pub async fn lend(&mut self, head: &[u8], mut body: &[u8]) -> io::Result<()> {
        let head = [&std::mem::take(&mut self.owed), head].concat();
        let mut head = &head[..];
        while !head.is_empty() {
            head = &head
                [self.socket.patiently(Interest::WRITABLE, |socket| socket.try_write_ahead(head)).await?..];
        }
        while !body.is_empty() {
            body = &body[self.socket.patiently(Interest::WRITABLE, |socket| socket.try_lend(body)).await?..];
        }
        Ok(())
    }

    /// Writes `bytes` without ever waiting, or drops them whole if an earlier offer is still stuck.
    pub fn offer(&mut self, bytes: &[u8]) -> io::Result<()> {
        let outcome = match &mut self.tls {
            Some(tls) => {
                if !tls.wants_write() {
                    tls.writer().write_all(bytes)?;
                }
                tls.write_tls(&mut self.socket).map(drop)
            }
            None => {
                if self.owed.is_empty() {
                    self.owed.extend(bytes);
                }
                self.socket.write(&self.owed).map(|count| drop(self.owed.drain(..count)))
            }
        };
        outcome.or_else(|error| if error.kind() == WouldBlock { Ok(()) } else { Err(error) })
    }

    /// Whether the stream is open and has nothing to read.
    pub fn is_quiet(&mut self) -> bool {
        self.inbox.unread().is_empty()
            && self.tls.as_mut().is_none_or(|tls| decrypted(tls).is_empty())
            && self.socket.is_quiet()
    }

    /// Frees a large read buffer, so that thousands of idle connections cost little.
    pub fn shrink(&mut self) {
        self.owed.shrink_to_fit();
        if self.inbox.unread().is_empty() && self.inbox.bytes.len() > SMALL_BUFFER_BYTES {
            SPARE.set(std::mem::take(&mut self.inbox).bytes);
        }
    }
}

impl Drop for Stream {
    fn drop(&mut self) {
        if self.cancels_on_drop {
            self.socket.discard_unsent_on_close();
        }
    }
}

fn try_read(
    socket: &mut Patient,
    tls: Option<&mut rustls::Connection>,
    inbox: &mut Inbox,
    mut into: &mut [u8],
) -> io::Result<usize> {
    let Some(tls) = tls else { return inbox.try_read(socket, into) };
    try_decrypt(socket, tls, inbox, into.len(), |piece| {
        into.split_off_mut(..piece.len()).expect("no more comes than is left").copy_from_slice(piece);
    })
}

fn try_visit(
    socket: &mut Patient,
    tls: Option<&mut rustls::Connection>,
    inbox: &mut Inbox,
    most: usize,
    visit: impl FnMut(&[u8]),
) -> io::Result<usize> {
    match tls {
        None => inbox.try_visit(socket, most, visit),
        Some(tls) => try_decrypt(socket, tls, inbox, most, visit),
    }
}

/// Decrypts what one read from the socket brings. Part of a record yields no bytes, but counts as progress.
fn try_decrypt(
    socket: &mut Patient,
    tls: &mut rustls::Connection,
    inbox: &mut Inbox,
    most: usize,
    mut visit: impl FnMut(&[u8]),
) -> io::Result<usize> {
    let (mut filled, mut fed) = (0, false);
    while filled < most {
        let ready = decrypted(tls);
        let count = ready.len().min(most - filled);
        if count > 0 {
            visit(&ready[..count]);
            tls.reader().consume(count);
            filled += count;
        } else if inbox.unread().is_empty() && (fed || filled > 0) {
            break;
        } else {
            inbox.try_feed(socket, tls, most - filled)?;
            fed = true;
        }
    }
    Ok(filled)
}

#[cfg(test)]
mod tests {
    use crate::{testing::remote_pair, tls::Tls};

    #[tokio::test]
    async fn offers_to_a_full_socket_are_dropped_whole() {
        const OFFER_BYTES: usize = 100_003;
        const OFFERS: usize = 1000;
        for encrypted in [false, true] {
            let (mut writer, mut reader) = remote_pair();
            if encrypted {
                let tls = Tls::default();
                let client = async {
                    writer.encrypt(tls.client()?).await?;
                    writer.offer(&[])
                };
                tokio::try_join!(client, reader.encrypt(tls.server().unwrap())).unwrap();
            }
            (0..OFFERS).for_each(|_| writer.offer(&[1; OFFER_BYTES]).unwrap());
            let count_offers = async {
                let (mut count, mut piece) = (0, vec![0; OFFER_BYTES]);
                loop {
                    reader.read_exact(&mut piece).await.unwrap();
                    assert!(piece.iter().all(|byte| *byte == piece[0]));
                    if piece[0] == 2 {
                        return count;
                    }
                    count += 1;
                }
            };
            let (written, count) = tokio::join!(writer.write(&[2; OFFER_BYTES], &[], None), count_offers);
            assert!(written.is_ok() && (1..OFFERS).contains(&count));
        }
    }
}
