//! A read-only HTTP server whose unauthenticated clients cannot exhaust the node's resources.
//!
//! It has one thread of its own, at the default priority. A connection gets one response, and is closed after ten
//! seconds at most. When there are too many the oldest is closed, so idle ones cannot lock Prometheus out.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use http_body_util::Full;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Method, Request, Response, StatusCode, header};
use hyper_util::rt::TokioIo;
use rustix::net::{self, AddressFamily, SocketFlags, SocketType};
use tokio::net::TcpListener;
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};

const MAX_CONNECTIONS: usize = 32;
const MAX_PENDING_CONNECTIONS: i32 = 128;
const CONNECTION_LIFETIME: Duration = Duration::from_secs(10);
const MAX_REQUEST_BYTES: usize = 16 << 10;
const RETRY_PAUSE: Duration = Duration::from_secs(1);
/// A mount's new serving process finds the port in use until its predecessor has handed over.
const WARN_AFTER: Duration = Duration::from_secs(5);
/// A page may load nothing from elsewhere, and runs no script that is written into it.
const POLICY: &str = "default-src 'self'; img-src 'self' data:; base-uri 'none'; form-action 'none'";

/// The body of a response, and its content type.
pub struct Document {
    pub media_type: &'static str,
    pub body: Bytes,
}

type Router = Arc<dyn Fn(&str) -> Option<Document> + Send + Sync>;

/// Answers with what `find` has for each path, until the process ends. `setting` is where the address came from.
///
/// If the port is in use, the server waits for it in the background: a second mount on a host must not fail because it
/// cannot serve metrics.
///
/// Returns a second descriptor of the socket. Whoever has it can free the port, with `shutdown`.
pub fn serve(
    setting: &str,
    address: SocketAddr,
    find: impl Fn(&str) -> Option<Document> + Send + Sync + 'static,
) -> io::Result<OwnedFd> {
    let family = if address.is_ipv4() { AddressFamily::INET } else { AddressFamily::INET6 };
    let socket = net::socket_with(family, SocketType::STREAM, SocketFlags::CLOEXEC, None)?;
    net::sockopt::set_socket_reuseaddr(&socket, true)?;
    let second = socket.try_clone()?;
    let is_listening = match listen(&socket, address) {
        Ok(()) => true,
        Err(error) if error.kind() == io::ErrorKind::AddrInUse => false,
        Err(error) => {
            let advice = "give one of this machine's own addresses, with a port above 1023";
            return Err(io::Error::other(format!("{setting} cannot be {address}: {error}; {advice}")));
        }
    };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let setting = setting.to_owned();
    let work = move || {
        catena_wire::reset_priority();
        if !is_listening {
            await_port(&setting, &socket, address);
        }
        let Err(error) = runtime.block_on(accept(socket.into(), Arc::new(find)));
        tracing::error!(%address, %error, "cannot serve HTTP");
    };
    std::thread::Builder::new().name("http".into()).spawn(work).map(|_| second)
}

/// May be repeated. An earlier attempt may have bound the socket, and then lost the port to another process.
fn listen(socket: &OwnedFd, address: SocketAddr) -> io::Result<()> {
    if SocketAddr::try_from(net::getsockname(socket)?)?.port() == 0 {
        net::bind(socket, &address)?;
    }
    Ok(net::listen(socket, MAX_PENDING_CONNECTIONS)?)
}

fn await_port(setting: &str, socket: &OwnedFd, address: SocketAddr) {
    let mut warn_at = Some(std::time::Instant::now() + WARN_AFTER);
    loop {
        std::thread::sleep(if warn_at.is_some() { RETRY_PAUSE / 20 } else { RETRY_PAUSE });
        if warn_at.take_if(|time| *time < std::time::Instant::now()).is_some() {
            tracing::warn!(
                "another process listens on {address}; waiting for it, unless you change {setting}"
            );
        }
        if listen(socket, address).is_ok() {
            return;
        }
    }
}

async fn accept(socket: std::net::TcpListener, router: Router) -> io::Result<Infallible> {
    socket.set_nonblocking(true)?;
    let is_private = socket.local_addr()?.ip().is_loopback();
    let (listener, mut by_age) = (TcpListener::from_std(socket)?, VecDeque::<JoinHandle<_>>::new());
    loop {
        let Ok((stream, _)) = listener.accept().await else {
            sleep(RETRY_PAUSE).await;
            continue;
        };
        by_age.retain(|connection| !connection.is_finished());
        if by_age.len() >= MAX_CONNECTIONS {
            by_age.pop_front().inspect(JoinHandle::abort);
        }
        let router = router.clone();
        let service = service_fn(move |request| {
            std::future::ready(Ok::<_, Infallible>(answer(&router, &request, is_private)))
        });
        let mut builder = http1::Builder::new();
        builder.keep_alive(false).max_buf_size(MAX_REQUEST_BYTES);
        let connection = builder.serve_connection(TokioIo::new(stream), service);
        by_age.push_back(tokio::spawn(timeout(CONNECTION_LIFETIME, connection)));
        // Lets accepted connections be answered before the next one can evict them.
        tokio::task::yield_now().await;
    }
}

fn answer<Body>(router: &Router, request: &Request<Body>, is_private: bool) -> Response<Full<Bytes>> {
    let refusal =
        |status, text: &'static str| (status, Document { media_type: "text/plain", body: text.into() });
    let (status, document) = if ![Method::GET, Method::HEAD].contains(request.method()) {
        refusal(StatusCode::METHOD_NOT_ALLOWED, "Nothing can be changed here.\n")
    } else if is_private && !is_addressed_directly(request) {
        refusal(
            StatusCode::FORBIDDEN,
            "This listens on loopback: ask for it as localhost, or by its address.\n",
        )
    } else {
        let found = router(request.uri().path()).map(|document| (StatusCode::OK, document));
        found.unwrap_or(refusal(StatusCode::NOT_FOUND, "There is nothing at this path.\n"))
    };
    let response = Response::builder()
        .status(status)
        .header(header::CONTENT_TYPE, document.media_type)
        .header(header::CACHE_CONTROL, "no-store")
        .header(header::CONTENT_SECURITY_POLICY, POLICY)
        .header(header::X_CONTENT_TYPE_OPTIONS, "nosniff");
    response.body(Full::new(document.body)).expect("the headers are valid")
}

/// Whether the Host header is `localhost` or an address. This defeats DNS rebinding: any web site can point a name of
/// its own at 127.0.0.1, and so read these pages through the operator's browser.
fn is_addressed_directly<Body>(request: &Request<Body>) -> bool {
    let Some(host) = request.headers().get(header::HOST) else { return true };
    hyper::http::uri::Authority::try_from(host.as_bytes()).is_ok_and(|authority| {
        authority.host() == "localhost" || authority.host().trim_matches(['[', ']']).parse::<IpAddr>().is_ok()
    })
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::net::TcpStream;

    use super::*;

    /// Its port is taken at first.
    fn start() -> SocketAddr {
        let taken = std::net::TcpListener::bind("127.77.0.1:0").unwrap();
        let address = taken.local_addr().unwrap();
        let find =
            |path: &str| (path == "/").then(|| Document { media_type: "text/plain", body: "hello".into() });
        serve("listen", address, find).unwrap();
        drop(taken);
        while TcpStream::connect(address).is_err() {
            std::thread::sleep(Duration::from_millis(20));
        }
        address
    }

    fn ask(address: SocketAddr, request: &str) -> String {
        let (mut stream, mut answer) = (TcpStream::connect(address).unwrap(), String::new());
        let _ = stream.write_all(request.as_bytes()).and_then(|()| stream.read_to_string(&mut answer));
        answer
    }

    #[test]
    fn only_what_is_there_is_served_and_only_to_those_who_know_where_they_are() {
        let address = start();
        let status = |request: &str| ask(address, &format!("{request}\r\n\r\n"))[9..12].to_owned();
        assert_eq!(status("GET /?fresh HTTP/1.1\r\nHost: localhost:80"), "200");
        assert_eq!(status("GET / HTTP/1.1\r\nHost: [::1]:80"), "200");
        assert_eq!(status("GET / HTTP/1.1\r\nHost: localhost.example.com"), "403");
        assert_eq!(status("GET /../etc/passwd HTTP/1.0"), "404");
        assert_eq!(status("POST / HTTP/1.0"), "405");
        assert_eq!(status("\0\0\0"), "400");
        assert!(
            !ask(address, &format!("GET / HTTP/1.0\r\nA: {}\r\n\r\n", "a".repeat(1 << 20))).contains("hello")
        );
    }

    #[test]
    fn idle_connections_are_bounded_and_lock_nobody_out() {
        let address = start();
        let mut idle = Vec::from_iter((0..3 * MAX_CONNECTIONS).map(|_| TcpStream::connect(address).unwrap()));
        assert!(ask(address, "GET / HTTP/1.0\r\n\r\n").ends_with("hello"));
        for stream in &mut idle[..2 * MAX_CONNECTIONS] {
            stream.set_read_timeout(Some(CONNECTION_LIFETIME / 2)).unwrap();
            assert_eq!(stream.read(&mut [0]).unwrap(), 0);
        }
    }

    #[test]
    fn an_address_of_another_machine_is_refused() {
        let error = serve("listen", ([192, 0, 2, 1], 7100).into(), |_| None).unwrap_err();
        assert!(error.to_string().starts_with("listen cannot be 192.0.2.1:7100"), "{error}");
    }
}
