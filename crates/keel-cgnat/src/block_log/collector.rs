//! Sends events to the collector, in any [`Format`] and over any [`Transport`](super::transport::Transport). [`Deliveries`] decides when they have arrived.

use std::sync::mpsc::Receiver;

use anyhow::{Context, Result};
use keel_cluster::Registration;
use keel_functions::{CollectorProtocol, Sinks};

use super::delivery::Deliveries;
use super::format::{Connection, Format};
use super::ipfix::{Dialect, RECORDS_IN_MESSAGE, Session};
use super::link::{Link, Watcher};
use super::replay::Replay;
use super::sink::events_of;
use super::spool::Spool;
use super::stand_in::StandIn;
use super::syslog::Syslog;
use super::transport::{Tcp, Udp};
use super::troubles::COLLECTOR;
use super::{Chronicle, Entry, Host, LocalDisk, QUEUE, Troubles, gather, latest, runtime};
use crate::config::Config;
use crate::process::calendar_ms;

/// Finds another way for the first of some entries, and returns those.
type Lend<'a> = &'a dyn Fn(Vec<Entry>) -> Vec<Entry>;

pub(super) fn run(
    config: &Config,
    me: &Registration,
    queue: &Receiver<Entry>,
    host: &impl Host,
    disk: &LocalDisk,
    stand_in: &StandIn,
    troubles: &Troubles,
) {
    let collector = config.log.collector.as_deref().expect("there is no such sink without a collector");
    let mut replay = Replay::spooled(Spool::new(&disk.files, disk.keep_days), troubles.clone())
        .with_arrears(disk.arrears.clone());
    match latest::events(&disk.files, calendar_ms()) {
        Ok(events) => replay.owe(events),
        Err(error) => tracing::warn!("the collector is not sent this disk's last events again: {error:#}"),
    }
    deliver(
        collector,
        || connect(collector, config, me.member.node.0.into(), &disk.files.chronicle),
        queue,
        replay,
        host,
        stand_in,
        troubles,
    );
}

pub(crate) fn connect(
    collector: &str,
    config: &Config,
    domain: u32,
    chronicle: &Chronicle,
) -> Result<Connection> {
    let session = |dialect| Box::new(Session::new(config.plan.clone(), domain, dialect));
    Ok(match config.log.protocol {
        CollectorProtocol::IpfixTcp => (Tcp::connect(collector, None)?, session(Dialect::IpfixStream)),
        CollectorProtocol::IpfixUdp => (Udp::connect(collector)?, session(Dialect::IpfixDatagrams)),
        CollectorProtocol::Netflow9Udp => (Udp::connect(collector)?, session(Dialect::Netflow9)),
        CollectorProtocol::SyslogTcp | CollectorProtocol::SyslogTls => {
            (Tcp::connect(collector, config.log.tls.as_ref())?, Box::new(Syslog::of(config, chronicle)?))
        }
        CollectorProtocol::SyslogUdp => (Udp::connect(collector)?, Box::new(Syslog::of(config, chronicle)?)),
    })
}

/// Joins the connections to the rest of the node, and to its peers.
pub(super) fn deliver(
    collector: &str,
    connect: impl Fn() -> Result<Connection>,
    queue: &Receiver<Entry>,
    replay: Replay,
    host: &impl Host,
    stand_in: &StandIn,
    troubles: &Troubles,
) {
    let runtime = runtime();
    // Only a delivery ends a warning. To accept a connection is not yet to work.
    let tell = |outcome: Result<Vec<Entry>>| {
        let outcome = outcome.with_context(|| collector.to_owned());
        troubles.note(
            COLLECTOR,
            "unless another node does, events wait for it in memory and then on two disks",
            &outcome,
        );
        let Ok(entries) = outcome else { return stand_in.handle_trouble() };
        if runtime.block_on(stand_in.handle_delivery(host, &entries)) {
            host.confirm(entries, Sinks::COLLECTOR);
        }
    };
    let lend = |entries| runtime.block_on(stand_in.lend(host, entries, 2 * RECORDS_IN_MESSAGE));
    serve(connect, queue, replay, tell, &lend, |entries| runtime.block_on(stand_in.pass_on(host, entries)));
}

/// One connection after another, for ever.
fn serve(
    connect: impl Fn() -> Result<Connection>,
    queue: &Receiver<Entry>,
    mut replay: Replay,
    tell: impl Fn(Result<Vec<Entry>>),
    lend: Lend<'_>,
    pass_on: impl Fn(Vec<Entry>),
) {
    loop {
        replay.save();
        let export = |connection| export(connection, queue, &mut replay, &tell, lend);
        if let Err(error) = connect().and_then(export) {
            replay.handle_end();
            tell(Err(error));
        }
        // Those that no peer delivers will come again.
        pass_on(gather(queue));
    }
}

/// Returns when the connection has failed. `tell` hears of each batch that is delivered, and of each delay.
fn export(
    (transport, mut format): Connection,
    queue: &Receiver<Entry>,
    replay: &mut Replay,
    tell: impl Fn(Result<Vec<Entry>>),
    lend: Lend<'_>,
) -> Result<()> {
    let mut link = Link::new(transport, Safeguards { queue, replay, tell, lend });
    let outcome = send_all(&mut link, &mut *format);
    // Or they would keep their room until they are reported again.
    (link.watcher.lend)(link.deliveries.to_lend(usize::MAX));
    outcome
}

fn send_all(
    link: &mut Link<Entry, Safeguards<'_, impl Fn(Result<Vec<Entry>>)>>,
    format: &mut dyn Format,
) -> Result<()> {
    link.send(vec![format.probe(calendar_ms())], Some(&[]))?;
    loop {
        link.deliveries.handle_reports(gather(link.watcher.queue));
        link.look(0)?;
        let old = link.watcher.replay.take(link.room_for_old_events());
        link.send(format.events(calendar_ms(), &old), Some(&[]))?;
        for _ in 0..link.deliveries.waiting().div_ceil(RECORDS_IN_MESSAGE) {
            let entries = link.deliveries.take(RECORDS_IN_MESSAGE);
            link.send(format.events(calendar_ms(), &events_of(&entries)), Some(&entries))?;
        }
        link.look(0)?;
        if link.needs_probe() {
            link.send(vec![format.probe(calendar_ms())], None)?;
        }
    }
}

/// What is done for blocks beyond sending them once.
struct Safeguards<'a, T> {
    queue: &'a Receiver<Entry>,
    replay: &'a mut Replay,
    tell: T,
    lend: Lend<'a>,
}

impl<T: Fn(Result<Vec<Entry>>)> Watcher<Entry> for Safeguards<'_, T> {
    fn handle_deliveries(&mut self, delivered: Vec<Vec<Entry>>) {
        events_of(delivered.iter().flatten())
            .into_iter()
            .for_each(|event| self.replay.handle_delivery(event));
        // Before their shards let them go.
        self.replay.save();
        delivered.into_iter().for_each(|entries| (self.tell)(Ok(entries)));
    }

    fn handle_delay(&mut self, why: anyhow::Error, deliveries: &mut Deliveries<Entry>) {
        (self.tell)(Err(why));
        // The fault may be this connection's alone, and a shard's backlog need not last until it is given up.
        deliveries.handle_reports(self.queue.try_iter().take(QUEUE));
        let lent = (self.lend)(deliveries.to_lend(usize::MAX));
        deliveries.handle_lent(&lent);
    }
}

#[cfg(test)]
mod tests {
    use std::io::Read;
    use std::net::{Shutdown, TcpListener, UdpSocket};
    use std::sync::mpsc;
    use std::time::Duration;

    use keel_functions::{BlockEvent, Happening, LogEntry};
    use socket2::SockRef;

    use super::*;
    use crate::block_log::Files;
    use crate::block_log::delivery::SETTLE;
    use crate::block_log::fixtures::{Scratch, event, expect_bytes, ipfix_message, ipfix_to, plan};

    #[test]
    fn events_that_are_still_in_the_nodes_socket_are_not_confirmed() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        SockRef::from(&listener).set_recv_buffer_size(4096).unwrap();
        let connection = ipfix_to(&listener.local_addr().unwrap().to_string()).unwrap();
        let (mut collector, (report, queue), (confirm, confirmed)) =
            (listener.accept().unwrap().0, mpsc::channel(), mpsc::channel());
        (1..=2000).for_each(|number| report.send(event(number)).unwrap());
        let tell = move |outcome: Result<Vec<_>>| {
            outcome.into_iter().flatten().for_each(|it| confirm.send(it).unwrap())
        };
        std::thread::spawn(move || export(connection, &queue, &mut Replay::default(), tell, &|_| Vec::new()));

        assert_eq!(confirmed.recv_timeout(SETTLE + Duration::from_secs(1)).ok(), None);
        collector.read_exact(&mut vec![0; 2000 * 21]).unwrap();
        assert!(confirmed.iter().take(2000).eq((1..=2000).map(event)));
    }

    #[test]
    fn datagrams_that_are_refused_are_not_confirmed() {
        let collector = UdpSocket::bind("127.0.0.1:0").unwrap();
        let (address, (report, queue), (confirm, confirmed)) =
            (collector.local_addr().unwrap(), mpsc::channel(), mpsc::channel());
        let format = Box::new(Session::new(plan(), 0, Dialect::IpfixDatagrams));
        let exporter = std::thread::spawn(move || {
            let tell =
                |outcome: Result<Vec<_>>| outcome.into_iter().flatten().for_each(|it| _ = confirm.send(it));
            let connection: Connection = (Udp::connect(&address.to_string())?, format);
            export(connection, &queue, &mut Replay::default(), tell, &|_| Vec::new())
        });

        report.send(event(1)).unwrap();
        // The template and the event arrive, so only the probe that would prove them is refused.
        assert_eq!([(); 2].map(|()| collector.recv(&mut [0; 99]).unwrap()), [48, 73]);
        // It keeps the port from other tests, and hears nobody else.
        collector.connect(address).unwrap();
        assert_eq!(confirmed.recv().ok(), None);
        assert!(exporter.join().unwrap().unwrap_err().to_string().contains("refused"));
    }

    #[test]
    fn a_collector_that_dies_without_reading_what_it_acknowledged_is_sent_it_again() {
        const TEMPLATE: usize = 48;
        const ONE_EVENT: usize = 41;
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let (address, (report, queue), (confirm, confirmed)) =
            (listener.local_addr().unwrap(), mpsc::channel(), mpsc::channel());
        let tell =
            move |outcome: Result<Vec<_>>| outcome.into_iter().flatten().for_each(|it| _ = confirm.send(it));
        std::thread::spawn(move || {
            serve(|| ipfix_to(&address.to_string()), &queue, Replay::default(), tell, &|_| Vec::new(), drop)
        });
        let accept = || {
            let stream = listener.accept().unwrap().0;
            stream.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
            stream
        };

        let hung = accept();
        report.send(event(1)).unwrap();
        assert_eq!(confirmed.recv().unwrap(), event(1));
        let (mut lost, mut again) = ([0; TEMPLATE + ONE_EVENT], [0; TEMPLATE + ONE_EVENT]);
        assert_eq!(hung.peek(&mut lost).unwrap(), lost.len());
        drop(hung);
        // Neither a FIN nor an acknowledgement of the repeat shows that it was stored.
        for _ in 0..3 {
            let mut collector = accept();
            collector.read_exact(&mut again).unwrap();
            assert_eq!(again[TEMPLATE + 16..], lost[TEMPLATE + 16..]);
            std::thread::sleep(SETTLE / 4);
            collector.shutdown(Shutdown::Both).unwrap();
        }
        // The thread goes on calling this port, so no other test may get it.
        std::mem::forget(listener);
    }

    #[test]
    fn what_a_hung_collector_has_not_read_outlasts_a_restart_of_the_node() {
        const TEMPLATE_AND_EVENT: usize = 48 + 41;
        let disk = Scratch::new();
        // One run of the node, with the events that its shard still has.
        let run = |unconfirmed: Option<Entry>| {
            let listener = TcpListener::bind("127.0.0.1:0").unwrap();
            let connection = ipfix_to(&listener.local_addr().unwrap().to_string()).unwrap();
            let ((report, queue), (confirm, confirmed)) = (mpsc::channel(), mpsc::channel());
            unconfirmed.into_iter().for_each(|it| report.send(it).unwrap());
            let tell = move |outcome: Result<Vec<_>>| {
                outcome.into_iter().flatten().for_each(|it| _ = confirm.send(it))
            };
            let spool = Spool::new(&Files::at(disk.path().to_owned(), plan()), None);
            std::thread::spawn(move || {
                let (_open, mut replay) = (report, Replay::spooled(spool, Troubles::default()));
                export(connection, &queue, &mut replay, tell, &|_| Vec::new())
            });
            (listener.accept().unwrap().0, confirmed)
        };

        let (hung, confirmed) = run(Some(event(1)));
        let unconfirmed = confirmed.recv_timeout(Duration::from_secs(60)).is_err().then(|| event(1));
        drop(hung);
        let (mut collector, _) = run(unconfirmed);
        collector.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
        let mut bytes = [0; TEMPLATE_AND_EVENT];
        collector.read_exact(&mut bytes).expect("the collector never gets the event");
        let sent = ipfix_message(event(1));
        assert!(bytes.ends_with(&sent[16..]));
    }

    #[test]
    fn a_block_that_was_held_when_the_log_began_is_assigned_before_it_is_released() {
        let (shard, LogEntry::Event(assigned, serial)) = event(0) else { unreachable!() };
        let released =
            BlockEvent { time_ms: assigned.time_ms + 9, happening: Happening::Released, ..assigned };
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let (connection, (report, queue)) =
            (ipfix_to(&listener.local_addr().unwrap().to_string()).unwrap(), mpsc::channel());
        report.send((shard, LogEntry::Event(released, serial))).unwrap();
        std::thread::spawn(move || export(connection, &queue, &mut Replay::default(), drop, &|_| Vec::new()));
        let both = Session::new(plan(), 0, Dialect::IpfixStream).events(0, &[assigned, released]).concat();
        expect_bytes(&listener.accept().unwrap().0, &both[16..]);
    }
}
