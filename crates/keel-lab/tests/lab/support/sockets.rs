//! Single flows on ordinary sockets.

use std::io::{Read, Write};
use std::net::{SocketAddr, SocketAddrV4, TcpListener, TcpStream, UdpSocket};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use keel_lab::Lab;
use keel_lab::addresses::Side;
use keel_lab::system::wait::{self, PATIENCE};
use socket2::{Domain, Socket, Type};

use super::QUIET;

const READ_TIMEOUT: Duration = Duration::from_millis(200);

pub fn udp(lab: &Lab, side: Side, address: SocketAddrV4) -> Result<UdpSocket> {
    let socket = lab.host(side).enter(|| Ok(UdpSocket::bind(address)?))?;
    socket.set_read_timeout(Some(READ_TIMEOUT))?;
    Ok(socket)
}

/// Sends until `receiver` gets it, and returns the source that it saw.
pub fn deliver(sender: &UdpSocket, to: SocketAddrV4, receiver: &UdpSocket) -> Result<SocketAddrV4> {
    let payload = rand::random::<[u8; 16]>();
    wait::until(&format!("a datagram to reach {to}"), || {
        sender.send_to(&payload, to)?;
        receive(receiver, &payload).context("it has not arrived")
    })
}

/// Looks for `payload` among the datagrams that are waiting or come soon, and returns its source.
pub fn receive(socket: &UdpSocket, payload: &[u8]) -> Option<SocketAddrV4> {
    let mut bytes = [0; 64];
    loop {
        if let (length, SocketAddr::V4(from)) = socket.recv_from(&mut bytes).ok()?
            && bytes[..length] == *payload
        {
            return Some(from);
        }
    }
}

/// Sends for a while, and fails if `receiver` gets any of it.
pub fn expect_blocked(sender: &UdpSocket, to: SocketAddrV4, receiver: &UdpSocket) -> Result<()> {
    let payload = rand::random::<[u8; 16]>();
    let start = Instant::now();
    while start.elapsed() < QUIET {
        sender.send_to(&payload, to)?;
        if let Some(from) = receive(receiver, &payload) {
            bail!("a datagram from {from} to {to} got through");
        }
    }
    Ok(())
}

/// A UDP flow that has been there and back.
pub struct UdpFlow {
    pub client: UdpSocket,
    pub server: UdpSocket,
    pub inside: SocketAddrV4,
    pub external: SocketAddrV4,
    pub remote: SocketAddrV4,
}

impl UdpFlow {
    pub fn open(lab: &Lab, inside: SocketAddrV4, remote: SocketAddrV4) -> Result<Self> {
        let (client, server) = (udp(lab, Side::Inside, inside)?, udp(lab, Side::Outside, remote)?);
        let external = deliver(&client, remote, &server)?;
        deliver(&server, external, &client)?;
        Ok(Self { client, server, inside, external, remote })
    }

    /// From outside first, because a packet from inside would make a lost mapping anew.
    pub fn expect_alive(&self) -> Result<()> {
        assert_eq!(deliver(&self.server, self.external, &self.client)?, self.remote);
        assert_eq!(deliver(&self.client, self.remote, &self.server)?, self.external, "the mapping changed");
        Ok(())
    }
}

pub fn listen(lab: &Lab, side: Side, address: SocketAddrV4) -> Result<TcpListener> {
    lab.host(side).enter(|| Ok(TcpListener::bind(address)?))
}

pub fn connect(
    lab: &Lab,
    side: Side,
    from: SocketAddrV4,
    to: SocketAddrV4,
    limit: Duration,
) -> Result<TcpStream> {
    let socket = lab.host(side).enter(|| Ok(Socket::new(Domain::IPV4, Type::STREAM, None)?))?;
    socket.bind(&from.into())?;
    socket.connect_timeout(&to.into(), limit)?;
    Ok(socket.into())
}

/// Both ends of a TCP connection.
pub struct TcpFlow {
    pub client: TcpStream,
    pub server: TcpStream,
    pub external: SocketAddrV4,
}

impl TcpFlow {
    pub fn open(lab: &Lab, inside: SocketAddrV4, remote: SocketAddrV4) -> Result<Self> {
        let listener = listen(lab, Side::Outside, remote)?;
        let mut client = connect(lab, Side::Inside, inside, remote, PATIENCE)?;
        // Should the handshake's last packet be lost, only data would make the client try again.
        client.write_all(b"!")?;
        listener.set_nonblocking(true)?;
        let (mut server, SocketAddr::V4(external)) =
            wait::until("the connection", || Ok(listener.accept()?))?
        else {
            bail!("the lab has no IPv6");
        };
        [&client, &server].iter().try_for_each(|end| end.set_read_timeout(Some(PATIENCE)))?;
        server.read_exact(&mut [0])?;
        Ok(Self { client, server, external })
    }

    /// Sends 16 KB from outside, and then a little the other way.
    pub fn exchange(&self) -> Result<()> {
        for (mut writer, mut reader, length) in
            [(&self.server, &self.client, 16_384), (&self.client, &self.server, 8)]
        {
            let sent: Vec<u8> = (0..length).map(|_| rand::random()).collect();
            writer.write_all(&sent)?;
            let mut received = vec![0; length];
            reader.read_exact(&mut received)?;
            assert!(sent == received, "the connection damaged its data");
        }
        Ok(())
    }
}
