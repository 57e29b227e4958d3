//! One end of a shared connection, against a peer that writes and reads its frames one by one.

use std::{
    future::poll_fn,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    task::Wake,
    time::Duration,
};

use tokio::io::Interest;

use super::{frame::MAX_BODY_BYTES, receiving::FIRST_WINDOW_BYTES, *};
use crate::{Link, testing::remote_pair};

const OPEN: Frame = Frame::Open { rank: 0, window_kib: u16::MAX };

fn data(id: u32, len: usize) -> Vec<u8> {
    [&Frame::Data { len, is_crowded: false }.encode(id)[..], &vec![0; len]].concat()
}

/// Drives a server that takes its streams and never reads them.
async fn hoard(wire: Stream) -> io::Error {
    let (mut driver, mut streams) = (Driver::new(wire, false), Vec::new());
    loop {
        match poll_fn(|context| driver.poll_drive(context)).await {
            Ok(stream) => streams.push(stream),
            Err(error) => return error,
        }
    }
}

async fn read_frame(peer: &mut Stream) -> (u32, Frame) {
    let mut header = [0; HEADER_BYTES];
    peer.read_exact(&mut header).await.unwrap();
    let (id, frame) = Frame::decode(header).unwrap();
    if let Frame::Data { len, .. } = frame {
        peer.visit(len, |_| ()).await.unwrap();
    }
    (id, frame)
}

#[tokio::test]
async fn a_bad_frame_ends_the_connection() {
    let opened = |rest: &[u8]| [&OPEN.encode(1), rest].concat();
    for (bytes, words) in [
        (vec![0; HEADER_BYTES], "unknown frame"),
        (opened(&data(1, 0)), "a frame of 0 bytes"),
        (opened(&data(1, MAX_BODY_BYTES + 1)), "the limit is 1 to 1048576"),
        (opened(&[data(1, FIRST_WINDOW_BYTES), data(1, 1)].concat()), "more than a stream's window"),
        (opened(&OPEN.encode(1)), "out of place"),
        (Frame::Dismiss.encode(0).to_vec(), "out of place"),
        (Frame::Ping.encode(0).repeat(4 << 20), "reads none of the answers"),
    ] {
        let (mut peer, wire) = remote_pair();
        let exchange = async { tokio::join!(peer.write(&bytes, &[], None), hoard(wire)) };
        let (_, error) = tokio::time::timeout(Duration::from_secs(60), exchange).await.expect(words);
        assert!(error.to_string().contains(words), "{error}");
    }
}

#[tokio::test]
async fn a_stream_past_the_limit_is_cancelled() {
    let (mut peer, wire) = remote_pair();
    tokio::spawn(hoard(wire));
    let opens = Vec::from_iter((0..=MAX_STREAMS as u32).map(|id| OPEN.encode(id)));
    peer.write(opens.as_flattened(), &Frame::Ping.encode(0), None).await.unwrap();
    assert_eq!(read_frame(&mut peer).await, (0, Frame::Dismiss));
    assert_eq!(read_frame(&mut peer).await, (MAX_STREAMS as u32, Frame::Cancel));
    assert_eq!(read_frame(&mut peer).await, (0, Frame::Pong));
}

/// A client whose driver runs, and its peer.
fn client() -> (Arc<Mux>, Stream) {
    let (peer, wire) = remote_pair();
    let mut driver = Driver::new(wire, true);
    let mux = driver.mux.clone();
    tokio::spawn(poll_fn(move |context| driver.poll_drive(context)));
    (mux, peer)
}

fn open(mux: &Arc<Mux>, load: Load) -> Option<CallStream> {
    mux.open(load).map(|id| CallStream::new(mux.clone(), id, None))
}

#[tokio::test]
async fn what_queues_leaves_by_rank_and_a_cancel_takes_it_back() {
    let (mux, mut peer) = client();
    let write = |load, len| {
        let stream = open(&mux, load).unwrap();
        stream.try_write(&[io::IoSlice::new(&vec![0; len])], None).unwrap();
        stream
    };
    let mut fillers = vec![open(&mux, Load::BACKGROUND).unwrap()];
    while mux.state.lock().is_clear() {
        fillers.push(write(Load::BACKGROUND, 60_000));
    }
    let (large, small) = (1 << 40, 1 << 20);
    let loads = [Load::whole(large), Load::MESSAGES, Load::patches(large), Load::whole(small)];
    let [_whole, cancelled, _patches, _small] = loads.map(|load| write(load, 2000));
    cancelled.discard_unsent_on_close();
    drop(cancelled);
    let (first, mut order) = (fillers.len() as u32 + 1, Vec::new());
    mux.state.lock().sender.frames = 1;
    while order.len() < 3 {
        match read_frame(&mut peer).await {
            (id, Frame::Data { is_crowded, .. }) if id >= first => order.push((id - first, is_crowded)),
            _ => {}
        }
    }
    assert_eq!(order, [(3, true), (2, true), (0, false)]);
}

/// Fills a client's socket from one stream that is alone, and whose peer has granted all that it needs.
fn fill(mux: &Arc<Mux>) -> CallStream {
    let stream = open(mux, Load::whole(1 << 20)).unwrap();
    mux.state.lock().slot(1).outflow.grant(1 << 30);
    while stream.try_write(&[io::IoSlice::new(&[0; 60_000])], None).is_ok() {}
    stream
}

#[derive(Default)]
struct Woken(AtomicBool);

impl Wake for Woken {
    fn wake(self: Arc<Self>) {
        self.0.store(true, Relaxed);
    }
}

#[tokio::test]
async fn a_stream_that_waited_alone_joins_the_queue_that_another_begins() {
    let ((mux, _peer), woken) = (client(), Arc::<Woken>::default());
    let (mut first, waker) = (fill(&mux), Waker::from(woken.clone()));
    assert!(first.poll_ready(&mut Context::from_waker(&waker), Interest::WRITABLE, 0).is_pending());
    let (bulk, bytes) = (open(&mux, Load::BACKGROUND).unwrap(), [io::IoSlice::new(&[0; 60_000])]);
    bulk.try_write(&bytes, None).unwrap();
    assert!(woken.0.load(Relaxed));
    first.try_write(&bytes, None).unwrap();
}

#[tokio::test]
async fn a_stream_is_not_woken_while_the_rest_of_its_frame_is_on_its_way() {
    let ((mux, mut peer), woken) = (client(), Arc::<Woken>::default());
    let (mut stream, waker) = (open(&mux, Load::MESSAGES).unwrap(), Waker::from(woken.clone()));
    let (frame, mut body) = (data(1, 100_000), vec![0; 100_000]);
    peer.write(&frame[..HEADER_BYTES + 100], &[], None).await.unwrap();
    poll_fn(|context| stream.poll_ready(context, Interest::READABLE, 0)).await.unwrap();
    assert_eq!(stream.try_read(&mut body).unwrap(), 100);
    assert!(stream.try_read(&mut body).is_err());
    assert!(stream.poll_ready(&mut Context::from_waker(&waker), Interest::READABLE, 0).is_pending());
    mux.state.lock().advance();
    assert!(!woken.0.load(Relaxed));
    let mut stream = Stream::new(Box::new(stream), Duration::MAX);
    tokio::try_join!(
        stream.read_exact(&mut body[100..]),
        peer.write(&frame[HEADER_BYTES + 100..], &[], None)
    )
    .unwrap();
}

#[tokio::test]
async fn a_stream_without_credit_takes_no_life_from_the_others() {
    let (mux, mut peer) = client();
    let (busy, mut unread) = (fill(&mux), open(&mux, Load::MESSAGES).unwrap());
    let write = |stream: &CallStream| stream.try_write(&[io::IoSlice::new(&[0; 60_000])], None).is_ok();
    // The busy stream always has a queue, and goes on until the other's bytes are far behind.
    for _ in 0..2000 {
        while write(&busy) || write(&unread) {}
        _ = unread.poll_ready(&mut Context::from_waker(Waker::noop()), Interest::WRITABLE, 0);
        read_frame(&mut peer).await;
    }
    assert_eq!(unread.queued_bytes().unwrap().1, 0);
}

#[tokio::test]
async fn a_stalled_peer_keeps_its_connection_for_a_while_and_for_good_once_it_answers() {
    for answers in [false, true] {
        let (mux, mut peer) = client();
        open(&mux, Load::MESSAGES).unwrap().try_write(&[io::IoSlice::new(&[1])], None).unwrap();
        while read_frame(&mut peer).await.1 != Frame::Ping {}
        let age = |by| *mux.state.lock().silent_since.as_mut().unwrap() = Instant::now() - by;
        age(Duration::ZERO);
        assert!(open(&mux, Load::MESSAGES).is_some());
        age(STALLED_AFTER);
        if answers {
            peer.write(&Frame::Pong.encode(0), &[], None).await.unwrap();
            while mux.state.lock().silent_since.is_some() {
                tokio::task::yield_now().await;
            }
        }
        assert_eq!(open(&mux, Load::MESSAGES).is_some(), answers);
    }
}

#[tokio::test]
async fn a_silent_connection_that_has_a_call_takes_others_again_once_the_peer_answers() {
    let (mux, mut peer) = client();
    let waiting = open(&mux, Load::MESSAGES).unwrap();
    mux.state.lock().silent_since = Some(Instant::now() - STALLED_AFTER);
    assert!(open(&mux, Load::MESSAGES).is_none() && mux.is_shelved());
    peer.write(&Frame::Pong.encode(0), &[], None).await.unwrap();
    while mux.is_shelved() {
        tokio::task::yield_now().await;
    }
    assert!(open(&mux, Load::MESSAGES).is_some());

    mux.state.lock().silent_since = Some(Instant::now() - STALLED_AFTER);
    assert!(open(&mux, Load::MESSAGES).is_none() && mux.state.lock().wire.is_ok());
    drop(waiting);
    assert!(mux.state.lock().wire.is_err());
}

/// A socket whose packets are lost. It counts the bytes that aren't acknowledged.
struct CutOff(Arc<Mutex<u64>>);

impl Link for CutOff {
    fn is_unix(&self) -> bool {
        false
    }
    fn is_loopback(&self) -> bool {
        false
    }
    fn is_quiet(&self) -> bool {
        true
    }
    fn queued_bytes(&self) -> io::Result<(u64, u64)> {
        Ok((0, *self.0.lock()))
    }
    fn poll_ready(&mut self, _: &mut Context<'_>, _: tokio::io::Interest, _: usize) -> Poll<io::Result<()>> {
        Poll::Pending
    }
    fn poll_closed(&mut self, _: &mut Context<'_>) -> Poll<()> {
        Poll::Pending
    }
    fn try_read(&mut self, _: &mut [u8]) -> io::Result<usize> {
        Err(io::ErrorKind::WouldBlock.into())
    }
    fn try_write(
        &self,
        slices: &[io::IoSlice<'_>],
        _: Option<std::os::fd::BorrowedFd<'_>>,
    ) -> io::Result<usize> {
        let len = slices.iter().map(|slice| slice.len()).sum();
        *self.0.lock() += len as u64;
        Ok(len)
    }
    fn take_fd(&mut self) -> Option<std::os::fd::OwnedFd> {
        None
    }
    fn discard_unsent_on_close(&self) {}
}

#[tokio::test]
async fn what_other_calls_write_to_a_peer_that_is_cut_off_is_no_sign_of_its_life() {
    let unacknowledged = Arc::<Mutex<u64>>::default();
    let driver = Driver::new(Stream::new(Box::new(CutOff(unacknowledged.clone())), Duration::MAX), true);
    let call = || {
        let stream = open(&driver.mux, Load::MESSAGES).unwrap();
        stream.try_write(&[io::IoSlice::new(&[0; 100])], None).unwrap();
        stream
    };
    let mut waiting = call();
    let before = waiting.progress(false).unwrap();
    drop(call());
    assert_eq!(waiting.progress(true).unwrap(), before);
    *unacknowledged.lock() -= 10;
    assert_ne!(waiting.progress(true).unwrap(), before);
}
