//! An HTTP proxy that records requests, and cuts off, slows, damages or refuses those that a test picks.

use std::{
    io::{self, BufRead, BufReader, Read, Write},
    net::{Shutdown, SocketAddr, TcpListener, TcpStream},
    sync::Arc,
    thread,
    time::Duration,
};

use parking_lot::Mutex;

const COPY_BYTES: usize = 64 << 10;

/// The head of a request.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Request {
    /// Such as `PUT`.
    pub method: String,
    /// The path and the query, such as `/test/key?partNumber=1&uploadId=7`.
    pub target: String,
    /// The length of its body.
    pub bytes: u64,
    head: String,
}

impl Request {
    /// Reads one from a connection, and leaves the body there.
    pub fn read(connection: &mut impl BufRead) -> io::Result<Self> {
        let head = read_head(connection)?;
        let mut words = head.split(' ').map(str::to_owned);
        let (method, target) = words.next().zip(words.next()).ok_or(io::ErrorKind::InvalidData)?;
        let request = Self { method, target, bytes: 0, head };
        let bytes = request.header("content-length").and_then(|length| length.parse().ok()).unwrap_or(0);
        Ok(Self { bytes, ..request })
    }

    /// The value of a header.
    pub fn header(&self, name: &str) -> Option<&str> {
        let mut headers = self.head.lines().filter_map(|line| line.split_once(':'));
        headers.find(|(found, _)| found.eq_ignore_ascii_case(name)).map(|(_, value)| value.trim())
    }
}

/// What happens to one request. "The body" is the request's if it has one, and otherwise the answer's.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    /// It passes unharmed.
    None,
    /// The connection ends after this many bytes of the body.
    CutAfter(u64),
    /// One bit of the body's first byte is flipped.
    Damage,
    /// These bits of that byte are flipped.
    Flip(u8),
    /// The body moves at this many bytes a second.
    Throttle(u64),
    /// The proxy answers with this status, and the server hears nothing.
    Status(u16),
    /// The same, with this code of S3's.
    Code(u16, &'static str),
    /// The server carries the request out, and the client hears nothing.
    LoseAnswer,
    /// The client hears nothing, and the server gets the request only at `deliver_late_requests`.
    Late,
}

type Rule = Arc<dyn Fn(&Request) -> Fault + Send + Sync>;

/// It serves until the process ends, one request on each connection.
pub(crate) struct Proxy {
    server: SocketAddr,
    pub rule: Mutex<Rule>,
    pub requests: Mutex<Vec<Request>>,
    late: Mutex<Vec<Vec<u8>>>,
}

impl Proxy {
    pub fn new(server: SocketAddr) -> Arc<Self> {
        let (requests, late) = Default::default();
        Arc::new(Self { server, rule: Mutex::new(Arc::new(|_| Fault::None)), requests, late })
    }

    /// Sends the server the requests that are late, the last first, and counts them.
    pub fn deliver_late_requests(&self) -> io::Result<usize> {
        let late = std::mem::take(&mut *self.late.lock());
        for request in late.iter().rev() {
            let mut server = TcpStream::connect(self.server)?;
            server.write_all(request)?;
            read_head(&mut BufReader::new(server))?;
        }
        Ok(late.len())
    }

    /// Waits until every request that has been sent to it at `address` is over.
    pub fn wait_until_idle(self: &Arc<Self>, address: &str) -> io::Result<()> {
        // Connections are accepted in order, so the earlier ones have their threads once this one has ended.
        let mut last = TcpStream::connect(address)?;
        last.shutdown(Shutdown::Write).and_then(|()| last.read_to_end(&mut Vec::new()))?;
        // The caller and the listening thread have one reference each, and every request has another.
        while Arc::strong_count(self) > 2 {
            thread::sleep(crate::POLL);
        }
        Ok(())
    }

    pub fn serve(self: Arc<Self>, listener: TcpListener) {
        thread::spawn(move || {
            for client in listener.incoming().flatten() {
                let proxy = self.clone();
                thread::spawn(move || proxy.relay(&client));
            }
        });
    }

    fn relay(&self, mut client: &TcpStream) -> io::Result<()> {
        let mut from_client = BufReader::new(client);
        let request = Request::read(&mut from_client)?;
        let mut body = from_client.take(request.bytes);
        self.requests.lock().push(request.clone());
        let rule = self.rule.lock().clone();
        let fault = rule(&request);
        let refused = match fault {
            Fault::Status(409) => Some((409, "ConditionalRequestConflict")),
            Fault::Status(status) => Some((status, "Injected")),
            Fault::Code(status, code) => Some((status, code)),
            _ => None,
        };
        if let Some((status, code)) = refused {
            io::copy(&mut body, &mut io::sink())?;
            return client.write_all(refusal(status, code, &request).as_bytes());
        }
        let head = format!("{}\r\nconnection: close\r\n\r\n", request.head.trim_end());
        if fault == Fault::Late {
            let mut whole = head.into_bytes();
            return body.read_to_end(&mut whole).map(|_| self.late.lock().push(whole));
        }
        let (up, down) = if request.bytes > 0 { (fault, Fault::None) } else { (Fault::None, fault) };
        let mut server = TcpStream::connect(self.server)?;
        server.set_nodelay(true).and(client.set_nodelay(true))?;
        server.write_all(head.as_bytes())?;
        if copy(&mut body, &server, up)? < request.bytes {
            return Ok(());
        }
        let mut from_server = BufReader::new(server);
        let head = read_head(&mut from_server)?;
        if fault == Fault::LoseAnswer {
            return io::copy(&mut from_server, &mut io::sink()).map(drop);
        }
        client.write_all(head.as_bytes())?;
        // The server now and then keeps a connection open for minutes after its answer.
        let server = from_server.get_ref().try_clone()?;
        thread::scope(|scope| {
            scope.spawn(move || {
                _ = io::copy(&mut client, &mut io::sink());
                server.shutdown(Shutdown::Both)
            });
            let copied = copy(&mut from_server, client, down);
            client.shutdown(Shutdown::Both).and(copied.map(drop))
        })
    }
}

/// Like S3's own refusals, it quotes the request's token.
fn refusal(status: u16, code: &str, request: &Request) -> String {
    let token = request.header("x-amz-security-token").unwrap_or("none");
    let body = format!("<Error><Code>{code}</Code><Message>The token was {token}.</Message></Error>");
    format!("HTTP/1.1 {status} Fault\r\nconnection: close\r\ncontent-length: {}\r\n\r\n{body}", body.len())
}

fn read_head(connection: &mut impl BufRead) -> io::Result<String> {
    let mut head = String::new();
    while !head.ends_with("\r\n\r\n") {
        if connection.read_line(&mut head)? == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
    }
    Ok(head)
}

fn copy(from: impl Read, mut to: &TcpStream, fault: Fault) -> io::Result<u64> {
    let mut from = from.take(if let Fault::CutAfter(bytes) = fault { bytes } else { u64::MAX });
    let (mut buffer, mut copied) = (vec![0; COPY_BYTES], 0);
    loop {
        let length = from.read(&mut buffer)?;
        match fault {
            _ if length == 0 => return Ok(copied),
            Fault::Damage if copied == 0 => buffer[0] ^= 1,
            Fault::Flip(bits) if copied == 0 => buffer[0] ^= bits,
            Fault::Throttle(rate) => thread::sleep(Duration::from_secs_f64(length as f64 / rate as f64)),
            _ => {}
        }
        to.write_all(&buffer[..length])?;
        copied += length as u64;
    }
}
