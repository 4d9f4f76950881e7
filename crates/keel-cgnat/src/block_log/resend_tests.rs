//! What `keel resend` finds of blocks and accounts on a node's disk.

use std::net::{Ipv4Addr, SocketAddrV4, TcpListener};
use std::ops::RangeInclusive;

use keel_node::admin::{self, Identity, Responder, serve};
use keel_node::function::Envelope;

use super::fixtures::{Scratch, credentials, event, ipfix_to, plan, plan_with_blocks_of, registration};
use super::*;

#[derive(Clone)]
struct Server(LocalDisk);

impl Responder for Server {
    async fn respond(&self, _: &admin::Caller, request: admin::Request) -> Option<admin::Response> {
        let admin::Request::Function(request) = request else { return None };
        Some(admin::Response::Function(match request.open() {
            Some(Request::Store(_)) => Envelope::reply::<Request>(&Response::Stored(Ok(()))),
            Some(Request::Scrub(query)) => {
                Envelope::reply::<Request>(&Response::Scrub(Ok(self.0.answer(query).await.unwrap())))
            }
            _ => {
                Envelope::reply::<ReadLines>(&Ok(request.open::<ReadLines>()?.answer(&self.0.files).unwrap()))
            }
        }))
    }
}

/// How many events of blocks and of accounts are sent, and how many nodes count as unread, or files as left out.
async fn resend(folder: &Scratch, times: RangeInclusive<u64>) -> [usize; 3] {
    resend_from(&["n0"], folder, times).await
}

/// Nodes of these `names` all have that folder.
async fn resend_from(names: &[&str], folder: &Scratch, times: RangeInclusive<u64>) -> [usize; 3] {
    let listener = tokio::net::TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await.unwrap();
    let me =
        registration(0, '.', SocketAddrV4::new(Ipv4Addr::LOCALHOST, listener.local_addr().unwrap().port()));
    let identity = Identity { cluster: credentials().cluster, node: me.member.node, address: me.address };
    let disk = LocalDisk::new(Files::at(folder.path().to_owned(), plan()), None, Troubles::default());
    tokio::spawn(serve(listener, credentials().keys, identity, Server(disk)));
    let (collector, nodes, credentials) = (
        TcpListener::bind("127.0.0.1:0").unwrap(),
        Vec::from_iter(names.iter().map(|&it| Registration { name: it.to_owned(), ..me.clone() })),
        credentials(),
    );
    let connection = ipfix_to(&collector.local_addr().unwrap().to_string()).unwrap();
    let mut resending = Resending::new(&nodes, &credentials, times, connection, None).unwrap();
    [
        resending.blocks().await.unwrap(),
        resending.accounts().await.unwrap(),
        resending.unread.len() + resending.omissions.len(),
    ]
}

#[tokio::test]
async fn a_node_that_cannot_read_an_hour_of_the_period_counts_as_unread() {
    let folder = Scratch::new();
    std::fs::create_dir_all(folder.path()).unwrap();
    std::os::unix::fs::symlink("nowhere", folder.path().join("1970-01-01T01")).unwrap();
    assert_eq!(resend(&folder, 0..=HOUR_MS).await, [0, 0, 1]);
    assert_eq!(resend(&folder, 2 * HOUR_MS..=3 * HOUR_MS).await, [0, 0, 0]);
}

#[tokio::test]
async fn a_line_that_is_damaged_on_two_disks_is_told_of() {
    let (folder, (shard, entry)) = (Scratch::new(), event(1));
    let (files, time_ms) = (Files::at(folder.path().to_owned(), plan()), entry.event().unwrap().time_ms);
    files.append(&[event(1), event(2)]).unwrap();
    let path = files.path(time_ms / HOUR_MS, shard);
    std::fs::write(&path, std::fs::read_to_string(&path).unwrap().replacen("100.64", "100.65", 1)).unwrap();
    assert_eq!(resend_from(&["n0"], &folder, 0..=2 * time_ms).await, [1, 0, 0]);
    assert_eq!(resend_from(&["n0", "n1"], &folder, 0..=2 * time_ms).await, [1, 0, 1]);
}

#[tokio::test]
async fn a_block_of_an_earlier_cluster_is_sent_with_the_ports_that_it_had() {
    let (folder, (shard, entry)) = (Scratch::new(), event(1));
    let (files, time_ms) =
        (Files::at(folder.path().to_owned(), plan_with_blocks_of(128)), entry.event().unwrap().time_ms);
    files.append(&[(shard, entry)]).unwrap();
    assert_eq!(resend(&folder, time_ms..=time_ms).await, [1, 0, 0]);

    let text = std::fs::read(files.path(time_ms / HOUR_MS, shard)).unwrap();
    let exported = resend::exported(shard, line::event(shard, text.trim_ascii_end()).unwrap());
    let sent = Vec::from_iter(exported.into_iter().flat_map(|it| it.for_each_subscriber()));
    let json = |plan: &_, event| serde_json::to_string(&line::EventLine::new(plan, event, None)).unwrap();
    assert_eq!(
        Vec::from_iter(sent.iter().map(|it| json(&plan(), it))),
        [json(&files.plan, &entry.event().unwrap())]
    );
}

#[tokio::test]
async fn an_account_is_found_although_its_message_came_in_a_later_hour() {
    let sample = include_str!("../../../../formats/16/account-log.txt").lines().next().unwrap();
    let ((file, line), folder) = (sample.split_once(": ").unwrap(), Scratch::new());
    let file = ShardId(file.parse().unwrap());
    let time_ms = Report::read(file, line.as_bytes()).unwrap().time.as_millisecond() as u64;
    let lines = [((time_ms / HOUR_MS + 2, file), format!("{line}\n").into_bytes())];
    Files::at(folder.path().to_owned(), plan()).append_each(lines.into()).unwrap();
    assert_eq!(resend(&folder, time_ms..=time_ms).await, [0, 1, 0]);
}
