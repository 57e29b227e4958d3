//! The cases of `reshard-net`'s example `calls`, on h2 and on yamux, over one plain connection.

use std::{future::poll_fn, task::Poll, time::{Duration, Instant}};

use bytes::Bytes;
use futures::{AsyncReadExt, AsyncWriteExt};
use rustix::time::{ClockId, clock_gettime};
use tokio::{net::TcpStream, sync::{mpsc, oneshot}, task::JoinSet};
use tokio_util::compat::TokioAsyncReadCompatExt;

const BUFFER_BYTES: usize = 32 << 20;
const WINDOW: u32 = 4 << 20;
const FRAME: u32 = 256 << 10;
const CASES: [(usize, usize, usize); 5] =
    [(2 << 10, 1, 20_000), (2 << 10, 32, 2000), (64 << 10, 8, 2000), (16 << 20, 1, 128), (16 << 20, 8, 16)];

fn adopt(socket: std::net::TcpStream) -> TcpStream {
    socket.set_nonblocking(true).unwrap();
    socket.set_nodelay(true).unwrap();
    TcpStream::from_std(socket).unwrap()
}

fn yamux_config() -> yamux::Config {
    let mut config = yamux::Config::default();
    config.set_split_send_size(FRAME as usize);
    config
}

fn part(source: &Bytes, request: &[u8]) -> Bytes {
    let [start, len] = [0, 4].map(|at| u32::from_le_bytes(request[at..][..4].try_into().unwrap()) as usize);
    source.slice(start..start + len)
}

#[tokio::main(worker_threads = 2)]
async fn serve(socket: std::net::TcpStream, source: Bytes, is_h2: bool) {
    let socket = adopt(socket);
    let served = tokio::spawn(async move {
        if is_h2 {
            let mut server = h2::server::Builder::new().max_frame_size(FRAME).handshake(socket).await.unwrap();
            while let Some(Ok((request, mut respond))) = server.accept().await {
                let source = source.clone();
                tokio::spawn(async move {
                    let asked = request.into_body().data().await.unwrap().unwrap();
                    let mut body = respond.send_response(http::Response::new(()), false).unwrap();
                    body.send_data(part(&source, &asked), true).unwrap();
                });
            }
            return;
        }
        let mut server = yamux::Connection::new(socket.compat(), yamux_config(), yamux::Mode::Server);
        while let Some(Ok(mut stream)) = poll_fn(|context| server.poll_next_inbound(context)).await {
            let (source, mut asked) = (source.clone(), [0; 8]);
            tokio::spawn(async move {
                stream.read_exact(&mut asked).await.unwrap();
                stream.write_all(&part(&source, &asked)).await.unwrap();
                _ = stream.close().await;
            });
        }
    });
    served.await.unwrap();
}

#[derive(Clone)]
enum Client {
    H2(h2::client::SendRequest<Bytes>),
    Yamux(mpsc::UnboundedSender<oneshot::Sender<yamux::Stream>>),
}

impl Client {
    async fn new(socket: TcpStream, is_h2: bool) -> Self {
        if is_h2 {
            let mut builder = h2::client::Builder::new();
            builder.max_frame_size(FRAME).initial_window_size(WINDOW).initial_connection_window_size(1 << 30);
            let (client, connection) = builder.handshake(socket).await.unwrap();
            tokio::spawn(connection);
            return Self::H2(client);
        }
        let mut client = yamux::Connection::new(socket.compat(), yamux_config(), yamux::Mode::Client);
        let (open, mut wanted) = mpsc::unbounded_channel::<oneshot::Sender<_>>();
        tokio::spawn(poll_fn(move |context| {
            while let Poll::Ready(Some(caller)) = wanted.poll_recv(context) {
                let Poll::Ready(Ok(stream)) = client.poll_new_outbound(context) else { panic!("too many streams") };
                _ = caller.send(stream);
            }
            client.poll_next_inbound(context).map(drop)
        }));
        Self::Yamux(open)
    }

    async fn fetch(&self, start: usize, mut into: &mut [u8]) {
        let asked = [start, into.len()].map(|it| (it as u32).to_le_bytes()).concat();
        match self {
            Self::H2(client) => {
                let request = http::Request::post("http://a/").body(()).unwrap();
                let (response, mut body) = client.clone().ready().await.unwrap().send_request(request, false).unwrap();
                body.send_data(asked.into(), true).unwrap();
                let mut body = response.await.unwrap().into_body();
                while let Some(Ok(piece)) = body.data().await {
                    into.split_off_mut(..piece.len()).unwrap().copy_from_slice(&piece);
                    body.flow_control().release_capacity(piece.len()).unwrap();
                }
            }
            Self::Yamux(open) => {
                let (caller, opened) = oneshot::channel();
                open.send(caller).unwrap();
                let mut stream = opened.await.unwrap();
                stream.write_all(&asked).await.unwrap();
                stream.read_exact(into).await.unwrap();
                _ = stream.close().await;
            }
        }
    }
}

#[tokio::main(worker_threads = 2)]
async fn main() {
    let source = Bytes::from(vec![1; BUFFER_BYTES]);
    let cpu = || Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap();
    for ((len, callers, calls), name) in CASES.into_iter().flat_map(|case| [(case, "h2"), (case, "yamux")]) {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        rustix::net::sockopt::set_tcp_congestion(&listener, "reno").unwrap();
        let socket = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let (served, source) = (listener.accept().unwrap().0, source.clone());
        std::thread::spawn(move || serve(served, source, name == "h2"));
        let client = Client::new(adopt(socket), name == "h2").await;
        let buffers = vec![vec![2u8; BUFFER_BYTES.min(64 * len)]; callers];
        let (began, cpu_began) = (Instant::now(), cpu());
        let caller = |(mut buffer, client): (Vec<u8>, Client)| async move {
            let size = buffer.len();
            for start in (0..calls).map(|call| call * len % size) {
                client.fetch(start, &mut buffer[start..][..len]).await;
            }
            buffer
        };
        let buffers = JoinSet::from_iter(buffers.into_iter().zip(std::iter::repeat(client)).map(caller)).join_all().await;
        let (wall, cpu, count) = (began.elapsed().as_secs_f64(), (cpu() - cpu_began).as_secs_f64(), (callers * calls) as f64);
        assert!(buffers.iter().flatten().all(|byte| *byte == 1));
        let gigabytes = count * len as f64 / 1e9;
        let (rate, cost, each) = (gigabytes / wall, cpu / gigabytes, cpu * 1e6 / count);
        println!("{name:12} {:5} KiB x {callers:2}: {rate:5.2} GB/s, {cost:6.3} CPU-s/GB, {each:7.1} CPU-µs a call", len >> 10);
    }
}
