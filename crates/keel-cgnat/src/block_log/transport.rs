//! The ways to a collector: TCP, with or without TLS, and UDP. Each says how much of what it was given may not have arrived.

use std::collections::{BTreeMap, VecDeque};
use std::io::{self, ErrorKind, Read, Write};
use std::net::{IpAddr, SocketAddr, TcpStream, ToSocketAddrs};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use keel_functions::CollectorTls;
use rustls::ClientConnection;
use rustls::pki_types::ServerName;
use socket2::{Domain, SockRef, Socket, TcpKeepalive, Type};

use super::GATHER;
use crate::collector_tls::tls_config;

/// For a connection, and for an acknowledgement before `keel status` warns and a peer is asked to deliver.
pub(super) const PATIENCE: Duration = Duration::from_secs(2);
/// Without any acknowledgement. A slow collector's window stays shut for seconds on end, and a new connection would
/// begin again with all that is not yet delivered.
const GIVE_UP: Duration = Duration::from_secs(20);
/// An idle connection is probed after this long, so that a dead collector is warned of before it is needed.
const IDLE: Duration = Duration::from_secs(5);
/// The bytes that prove an event delivered queue behind all that was written earlier, so little should be.
const SEND_BUFFER: usize = 128 << 10;
/// For an ICMP error to come back. Under [`GATHER`], since old events are sent again only while nothing is outstanding.
const REFUSAL_WITHIN: Duration = Duration::from_millis(200);
/// Linux sends a host one ICMP error a second. After a shorter silence, a closed port might not refuse a connection's
/// first datagram, and events would follow it.
const QUIET_FIRST: Duration = Duration::from_millis(1100);
/// UDP has no flow control, and a socket of Linux's default size holds under a hundred full datagrams.
const DATAGRAM_EVERY: Duration = Duration::from_millis(1);
/// A shorter one, such as syslog's, takes less of that time. The least is for what a socket keeps beside the bytes.
const PACED_BYTES: [usize; 2] = [400, 1200];
/// A server that is down or cut off sends no ICMP error, so it is asked this often whether it is there.
const KNOCK_EVERY: Duration = Duration::from_secs(1);
/// For the answer. TCP would ask again after a second, and so hide a cut.
const KNOCK_PATIENCE: Duration = Duration::from_millis(900);
/// The same if it has never answered, as behind a firewall. Events wait for each try.
const KNOCK_AGAIN_AFTER: Duration = Duration::from_secs(30);

/// One connection.
pub(crate) trait Transport: Send {
    /// The bytes to write for a message. They must be written, and in the order of these calls.
    fn wrap(&mut self, message: Vec<u8>) -> Result<Vec<u8>> {
        Ok(message)
    }

    /// Returns how many it took, after [`GATHER`] at most.
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize>;

    /// How many of the last bytes written are outstanding. It fails once the connection has.
    fn unacknowledged(&mut self) -> Result<usize>;

    /// Whether a probe is due, for lack of keepalives.
    fn is_idle(&self) -> bool {
        false
    }
}

fn connect_to_any<T>(collector: &str, connect: impl Fn(SocketAddr) -> io::Result<T>) -> io::Result<T> {
    let mut connected = Err(ErrorKind::NotFound.into());
    for address in collector.to_socket_addrs()? {
        connected = connected.or_else(|_| connect(address));
    }
    connected
}

pub(super) struct Tcp {
    stream: TcpStream,
    tls: Option<ClientConnection>,
}

impl Tcp {
    pub fn connect(collector: &str, tls: Option<&CollectorTls>) -> Result<Box<dyn Transport>> {
        let mut stream = connect_to_any(collector, |address| TcpStream::connect_timeout(&address, PATIENCE))?;
        let socket = SockRef::from(&stream);
        socket.set_tcp_user_timeout(Some(GIVE_UP))?;
        socket.set_tcp_keepalive(&TcpKeepalive::new().with_time(IDLE).with_interval(PATIENCE))?;
        socket.set_send_buffer_size(SEND_BUFFER)?;
        socket.set_write_timeout(Some(GATHER))?;
        socket.set_read_timeout(Some(PATIENCE))?;
        let tls = tls.map(|files| shake_hands(&mut stream, collector, files)).transpose()?;
        Ok(Box::new(Self { stream, tls }))
    }

    fn check_open(&mut self) -> Result<()> {
        self.stream.set_nonblocking(true)?;
        let mut bytes = [0; 4096];
        loop {
            match self.stream.read(&mut bytes) {
                Ok(0) => bail!("it closed the connection"),
                // A collector has nothing to say, but the end of the stream may be behind this.
                Ok(len) => self.tls.iter_mut().try_for_each(|tls| handle_records(tls, &bytes[..len]))?,
                Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                Err(error) => return Err(error.into()),
            }
        }
        Ok(self.stream.set_nonblocking(false)?)
    }
}

impl Transport for Tcp {
    /// Encrypts ahead of the socket, so that the bytes that are counted are those that TCP acknowledges.
    fn wrap(&mut self, message: Vec<u8>) -> Result<Vec<u8>> {
        let Some(tls) = &mut self.tls else { return Ok(message) };
        tls.writer().write_all(&message)?;
        let mut records = Vec::new();
        while tls.wants_write() {
            tls.write_tls(&mut records)?;
        }
        Ok(records)
    }

    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.stream.write(bytes)
    }

    fn unacknowledged(&mut self) -> Result<usize> {
        let count = keel_io::unacknowledged_bytes(&self.stream)?;
        // After the count, which means nothing once the collector has closed or reset the connection.
        self.check_open().map(|()| count)
    }
}

fn shake_hands(stream: &mut TcpStream, collector: &str, files: &CollectorTls) -> Result<ClientConnection> {
    let (host, _) = collector.rsplit_once(':').context("it has no port")?;
    let name = ServerName::try_from(host.trim_matches(['[', ']']).to_owned())?;
    let mut tls = ClientConnection::new(tls_config(files)?.into(), name)?;
    tls.set_buffer_limit(None);
    while tls.is_handshaking() {
        tls.complete_io(stream).map_err(|error| match error.kind() {
            ErrorKind::WouldBlock => anyhow!("it does not answer the TLS handshake"),
            _ => anyhow!("the TLS handshake failed: {error}"),
        })?;
    }
    Ok(tls)
}

fn handle_records(tls: &mut ClientConnection, mut bytes: &[u8]) -> Result<()> {
    while !bytes.is_empty() {
        tls.read_tls(&mut bytes)?;
        let state = tls.process_new_packets()?;
        ensure!(!state.peer_has_closed(), "it ended the TLS session");
        tls.reader().read_exact(&mut vec![0; state.plaintext_bytes_to_read()])?;
    }
    Ok(())
}

/// Nothing acknowledges a datagram, so one counts as acknowledged once no ICMP error has come for it.
pub(super) struct Udp {
    socket: Socket,
    /// When each was sent that may still be refused, and its length.
    recent: VecDeque<(Instant, usize)>,
    last_write: Instant,
    server: SocketAddr,
    /// When the server was last asked whether it is there, and whether it answered.
    knocked: (Instant, bool),
}

/// What this process has heard of one server.
#[derive(Default)]
struct Knocks {
    last: Option<(Instant, bool)>,
    has_ever_answered: bool,
}

/// Whether the server answers a TCP SYN, which takes no privilege to send. A refusal will do. Fails if it no longer does.
///
/// Blocks and flows share each answer, since a firewall's refusal may be the node's one ICMP error a second.
fn knock(server: SocketAddr) -> io::Result<(Instant, bool)> {
    static SERVERS: Mutex<BTreeMap<SocketAddr, Arc<Mutex<Knocks>>>> = Mutex::new(BTreeMap::new());
    let knocks = SERVERS.lock().expect("nothing panics under this lock").entry(server).or_default().clone();
    let mut knocks = knocks.lock().expect("nothing panics under this lock");
    let (at, answers) = knocks.last.filter(|(at, _)| at.elapsed() < KNOCK_EVERY).unwrap_or_else(|| {
        let error = TcpStream::connect_timeout(&server, KNOCK_PATIENCE).err();
        (Instant::now(), error.is_none_or(|error| error.kind() == ErrorKind::ConnectionRefused))
    });
    knocks.last = Some((at, answers));
    knocks.has_ever_answered |= answers;
    if !answers && knocks.has_ever_answered {
        return Err(io::Error::other(
            "its server no longer answers TCP on that port, so it is down or cut off",
        ));
    }
    Ok((at, answers))
}

impl Udp {
    pub fn connect(collector: &str) -> Result<Box<dyn Transport>> {
        static TURNS: Mutex<BTreeMap<IpAddr, Arc<Mutex<()>>>> = Mutex::new(BTreeMap::new());
        let (socket, server, knocked) = connect_to_any(collector, |address| {
            // All connections to one server share its one error a second, so they take turns.
            let turn = TURNS
                .lock()
                .expect("nothing panics under this lock")
                .entry(address.ip())
                .or_default()
                .clone();
            let _turn = turn.lock();
            std::thread::sleep(QUIET_FIRST);
            let socket = Socket::new(Domain::for_address(address), Type::DGRAM, None)?;
            socket.connect(&address.into())?;
            Ok((socket, address, knock(address)?))
        })?;
        socket.set_write_timeout(Some(GATHER))?;
        Ok(Box::new(Self { socket, recent: VecDeque::new(), last_write: Instant::now(), server, knocked }))
    }
}

impl Transport for Udp {
    fn is_idle(&self) -> bool {
        self.last_write.elapsed() >= IDLE
    }

    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let [least, full] = PACED_BYTES;
        std::thread::sleep(DATAGRAM_EVERY * bytes.len().clamp(least, full) as u32 / full as u32);
        self.last_write = Instant::now();
        self.socket.send(bytes).inspect(|&len| self.recent.push_back((Instant::now(), len)))
    }

    fn unacknowledged(&mut self) -> Result<usize> {
        let (knocked_at, has_answered) = self.knocked;
        if knocked_at.elapsed() >= if has_answered { KNOCK_EVERY } else { KNOCK_AGAIN_AFTER } {
            self.knocked = knock(self.server)?;
            ensure!(self.knocked.1 == has_answered, "its server has only just begun to answer");
        }
        self.recent.retain(|(sent, _)| sent.elapsed() < REFUSAL_WITHIN);
        match self.socket.take_error()? {
            Some(error) => Err(error.into()),
            None => Ok(self.recent.iter().map(|(_, len)| len).sum()),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::net::{TcpListener, UdpSocket};

    use socket2::SockFilter;

    use super::*;

    #[test]
    fn a_udp_collector_is_given_up_for_as_long_as_its_server_is_silent() {
        let server = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = server.local_addr().unwrap().to_string();
        let mut udp = Udp::connect(&address).unwrap();
        // BPF for "return 0".
        SockRef::from(&server).attach_filter(&[SockFilter::new(0x06, 0, 0, 0)]).unwrap();
        std::thread::sleep(KNOCK_EVERY);
        assert!(udp.unacknowledged().is_err() && Udp::connect(&address).is_err());
        SockRef::from(&server).detach_filter().unwrap();
        assert_eq!(Udp::connect(&address).unwrap().unacknowledged().unwrap(), 0);
    }

    #[test]
    fn blocks_and_flows_together_send_one_syn_a_second() {
        let (server, began) = (TcpListener::bind("127.0.0.1:0").unwrap(), Instant::now());
        let mut both = [(); 2].map(|()| Udp::connect(&server.local_addr().unwrap().to_string()).unwrap());
        for _ in 0..4 {
            std::thread::sleep(KNOCK_EVERY);
            both.iter_mut().for_each(|udp| assert_eq!(udp.unacknowledged().unwrap(), 0));
        }
        server.set_nonblocking(true).unwrap();
        let syns = server.incoming().map_while(Result::ok).count() as u64;
        assert!((4..=began.elapsed().as_secs()).contains(&syns), "{syns} in {:?}", began.elapsed());
    }

    /// A collector that reads it is just as silent. So the disks keep the event, for `keel resend`.
    #[test]
    fn a_datagram_that_is_lost_in_silence_counts_as_delivered() {
        // The node knocks at the TCP port of the same number, so that must be no other test's.
        let bind_both = |_| {
            let server = TcpListener::bind("127.0.0.1:0").unwrap();
            UdpSocket::bind(server.local_addr().unwrap()).ok().zip(Some(server))
        };
        let (collector, _server) = (0..100).find_map(bind_both).unwrap();
        SockRef::from(&collector).attach_filter(&[SockFilter::new(0x06, 0, 0, 0)]).unwrap();
        let mut udp = Udp::connect(&collector.local_addr().unwrap().to_string()).unwrap();
        assert_eq!(udp.write(b"event").unwrap(), 5);
        std::thread::sleep(REFUSAL_WITHIN);
        assert_eq!(udp.unacknowledged().unwrap(), 0);
    }

    #[test]
    fn connections_over_udp_to_different_servers_do_not_wait_for_each_other() {
        let began = Instant::now();
        std::thread::scope(|scope| {
            for host in 1..=24 {
                scope.spawn(move || Udp::connect(&format!("127.0.7.{host}:1")).unwrap());
            }
        });
        assert!(began.elapsed() < 12 * QUIET_FIRST);
    }
}
