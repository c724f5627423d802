//! Connections whose opening stops part of the way, for `testing/fuzz`.

use std::io;
use std::net::SocketAddr;

use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt};
use tokio_rustls::TlsConnector;

use crate::Endpoint;
use crate::handshake::{Purpose, dial, expect_greeting, greeting};

#[derive(Clone, Copy, PartialEq)]
pub enum Depth {
    Socket,
    Greeted,
    Authenticated,
    Control(&'static str),
    Lane,
}

pub trait Stream: AsyncRead + AsyncWrite + Unpin {}

impl<T: AsyncRead + AsyncWrite + Unpin> Stream for T {}

pub async fn connect(endpoint: &Endpoint, address: SocketAddr, depth: Depth) -> io::Result<Box<dyn Stream>> {
    let purpose = match depth {
        Depth::Control(service) => Some(Purpose::Control { service: service.into() }),
        Depth::Lane => Some(Purpose::Lane { encrypt: true }),
        Depth::Socket | Depth::Greeted | Depth::Authenticated => None,
    };
    if let Some(purpose) = purpose {
        return Ok(Box::new(dial(endpoint, address, purpose).await?.stream));
    }
    let (mut socket, credentials) = (endpoint.connect(address).await?, &endpoint.credentials);
    if depth != Depth::Socket {
        socket.write_all(&greeting(credentials.cluster())).await?;
        expect_greeting(&mut socket, credentials.cluster()).await?;
    }
    if depth != Depth::Authenticated {
        return Ok(Box::new(socket));
    }
    let connector = TlsConnector::from(credentials.keys().dialing.clone());
    Ok(Box::new(connector.connect(credentials.server_name(), socket).await?))
}
