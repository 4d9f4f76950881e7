//! `keel upgrade migrate`, on what the released programs stored; see `tests/samples/README.md`. The tests here use format 13.

mod since_14;

use std::collections::BTreeMap;
use std::fs;
use std::io::Write;
use std::net::TcpListener;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use etcd_client::{Client, DeleteOptions, GetOptions, Txn, TxnOp};
use keel::config::Config;
use keel_etcd::{Advance, LAYOUT};
use keel_lab::Spec;
use keel_lab::addresses::{Network, Side};
use keel_lab::cluster::NodeState;
use keel_lab::system::{Daemon, command, run, wait};
use keel_state::{Formats, NodeId};
use nix::sys::signal::Signal;
use serde_json::{Value, json};

use crate::old_logs::{OldFlow, old_flows, sample, samples_with};
use crate::support::collector::{BlockRecord, Collector};
use crate::support::sockets::{UdpFlow, deliver, expect_blocked, udp};
use crate::support::{TestLab, server, spec, subscriber};

const PREFIX: &str = "/keel/keel/";
const HISTORY: &str = "/keel/keel@history/";
const MIGRATE: [&str; 3] = ["upgrade", "migrate", "--yes"];
/// The sample's `nat.port_rest_s`.
const REST: Duration = Duration::from_secs(4);

/// Values by their keys, without [`PREFIX`].
type Keys = BTreeMap<String, String>;

#[test]
fn released_configurations_load() -> Result<()> {
    for folder in samples_with("example.toml")? {
        for file in ["example.toml", "init-vxlan.toml", "init-xdp.toml", "wanted.toml"] {
            run(command(spec(3, &[])?.keel)
                .args(["check-config", "--other-machine", "--config"])
                .arg(folder.join(file)))?;
        }
    }
    Ok(())
}

#[test]
fn all_that_a_release_stored_is_carried_over() -> Result<()> {
    let lab = lab_with_sample("13", 5)?;
    let (cluster, collector) = (lab.cluster(), Collector::start(&lab)?);
    let (before, flows) = (read_keys(&lab)?, old_flows(&sample("13"))?);
    cluster.snapshot_etcd()?;

    // n1 has a copy of every shard, and n3 is drained.
    for node in [0, 2, 4] {
        cluster.start_stopped(node)?;
        lab.expect_logged(node, "run `keel upgrade migrate`")?;
    }
    expect_refusal(&lab, &["status"], "run `keel upgrade migrate`")?;
    let migrated_at = Instant::now();
    let said = lab.keel(&[&MIGRATE[..], &["--off", "n1", "--off", "n3"]].concat())?;
    ensure!(
        said.contains("version 7 of the policy, the entries of 8 shards, and 5 nodes, 1 of them drained"),
        said
    );
    let receiver = udp(&lab, Side::Outside, server(1, 53))?;
    deliver(&udp(&lab, Side::Inside, subscriber(1, 4000))?, server(1, 53), &receiver)?;
    ensure!(migrated_at.elapsed() >= REST, "a shard opened after {:?}", migrated_at.elapsed());
    ensure!(lab.keel(&MIGRATE)?.contains("already"));

    // The nodes' own files have only the founding pool, and no rules. A subscriber gets the address that it had, unless it is
    // among those who are now spread over the addresses that were added to its shard.
    let founded = Config::load(&cluster.config_file(0))?.plan;
    let mut stored = serde_json::to_value(founded.policy())?;
    stored["nat"] = parse(&before["policy"])?["nat"].take();
    let stored = founded.with_policy(&serde_json::from_value(stored)?)?;
    for OldFlow { inside, external, .. } in &flows["last"] {
        let seen = deliver(&udp(&lab, Side::Inside, *inside)?, server(1, 53), &receiver)?;
        let is_added = stored.gives_out(*seen.ip())
            && founded.shard_of_external(*seen.ip()).is_none()
            && stored.shard_of_external(*seen.ip()) == stored.shard_of_external(*external.ip());
        ensure!(seen.ip() == external.ip() || is_added, "{inside} had {external}, and now has {seen}");
    }
    let client = udp(&lab, Side::Inside, subscriber(1, 4001))?;
    for port in [25, 26] {
        expect_blocked(&client, server(1, port), &udp(&lab, Side::Outside, server(1, port))?)?;
    }
    let after = read_keys(&lab)?;
    expect_within(&parse(&before["policy"])?, &parse(&after["policy"])?)?;
    expect_within(&parse(&before["charter"])?["settings"], &parse(&after["charter"])?["settings"])?;
    let once_fixed = json!({
        "cluster": { "copies": 2 }, "flows": { "max": 20_000 }, "subscribers": { "max": 500_000 },
        "log": { "enabled": true, "backlog": 1_000_000 }
    });
    expect_within(&once_fixed, &parse(&after["policy"])?)?;
    ensure!(after["applied"] == before["applied"], "the rejudge should still be owed");
    ensure!(after["identity"] != before["identity"], "the old program's writes would still be taken");
    let status = cluster.status()?;
    ensure!(status.map.iter().all(|shard| shard.losses == 1) && status.failovers >= 1, "{status:?}");

    // While n1 is away, its events can come only from the file that a peer kept for it.
    expect_sent_again(&lab, &flows["last"])?;

    [1, 3].into_iter().try_for_each(|node| cluster.start_stopped(node))?;
    wait::until("n1 to serve, and n3 to stay drained", || {
        let status = cluster.status()?;
        let state = |name| status.nodes.iter().find(|node| node.name == name).map(|node| node.state);
        ensure!(state("n3") == Some(NodeState::Drained) && state("n5").is_none(), "{status:?}");
        status.check_settled(4)?;
        // The only node of its zone that is not drained.
        ensure!(status.map.iter().all(|shard| shard.is_held_by("n1")), "{status:?}");
        Ok(())
    })?;
    let archives: Vec<_> =
        (0..6).map(|node| format!("--archive={}/n{node}", sample("13/blocks").display())).collect();
    let archives: Vec<_> = archives.iter().map(String::as_str).collect();
    for (at, OldFlow { inside, external, at: time }) in flows.values().flatten().enumerate() {
        let place = if at % 2 == 0 { &[] } else { &archives[..] };
        let answer =
            parse(&lab.keel(&[&["who", &external.to_string(), "--at", time, "--json"], place].concat())?)?;
        ensure!(
            answer["answer"] == "held" && answer["holders"][0]["subscriber"] == json!(inside.ip()),
            answer
        );
    }

    let said = lab.keel(&["apply", "--yes", &cluster.site().path("wanted.toml").display().to_string()])?;
    ensure!(!said.contains("firewall.rules") && !said.contains("nat.added"), said);
    ensure!(parse(&read_keys(&lab)?["applied"])?["owes_rejudge"] == false);

    // A snapshot from before the upgrade is of use afterwards.
    let flow = UdpFlow::open(&lab, subscriber(2, 4000), server(2, 70))?;
    cluster.restore_etcd()?;
    expect_refusal(&lab, &["restore-map"], "run `keel upgrade migrate`")?;
    ensure!(lab.keel(&MIGRATE)?.contains("now run `keel restore-map`"));
    lab.keel(&["restore-map"])?;
    lab.kill_and_wait(lab.owner_of(flow.inside)?)?;
    flow.expect_alive()?;
    collector.stop()
}

#[test]
fn nothing_changes_until_every_old_node_is_known_to_have_stopped() -> Result<()> {
    let lab = lab_with_sample("13", 5)?;
    let (cluster, before) = (lab.cluster(), read_keys(&lab)?);
    for node in 0..4 {
        cluster.start_stopped(node)?;
        lab.expect_logged(node, "run `keel upgrade migrate`")?;
    }
    let with_off = [&MIGRATE[..], &["--off", "n4"]].concat();
    // A packet filter refuses a connection just as a server without a node does.
    expect_refusal(&lab, &MIGRATE, "n4 cannot be reached")?;
    expect_refusal(&lab, &[&with_off[..], &["--off", "n9"]].concat(), "no such node")?;

    // As the old node's port is while that is paused, and then while it runs.
    let old = cluster.node_namespace(4).enter(|| Ok(TcpListener::bind((Network::Cluster.node(4), 7400))?))?;
    expect_refusal(&lab, &with_off, "may be paused")?;
    std::thread::scope(|scope| {
        // Each run of the command connects twice.
        let greet = |stream: std::io::Result<_>| {
            stream.inspect(|mut it: &std::net::TcpStream| drop(it.write(&[13; 24])))
        };
        let greeted = scope.spawn(move || old.incoming().take(4).map(greet).collect::<Vec<_>>());
        expect_refusal(&lab, &with_off, "n4 still runs in format 13").map(|()| drop(greeted.join()))
    })?;

    cluster.start_stopped(4)?;
    lab.expect_logged(4, "run `keel upgrade migrate`")?;
    cluster.isolate(4)?;
    expect_refusal(&lab, &MIGRATE, "n4 cannot be reached")?;
    cluster.heal(4)?;
    ensure!(lab.keel(&["upgrade", "migrate", "--dry-run"])?.contains("can be migrated now"));

    let other = lab.changed_config(0, &["cluster.shards=4"], "other.toml")?.display().to_string();
    expect_refusal(&lab, &[&MIGRATE[..], &["--config", &other]].concat(), "`cluster.shards` is 4 here")?;
    let put = |key: &str, value: &str| wait::until("a write", || cluster.put_in_etcd(key, value.as_bytes()));
    for (key, words) in [("policy", "could not use the policy"), ("nodes/5", "cannot be read")] {
        put(key, "{")?;
        expect_refusal(&lab, &MIGRATE, words)?;
        put(key, &before[key])?;
    }
    ensure!(read_keys(&lab)? == before);

    // An old node registers just after the command has looked for it.
    let config = Config::load(&cluster.config_file(0))?;
    let advance = with_etcd(&lab, async |_| {
        let mut migration =
            config.etcd().await?.plan_migration(|_| None).await?.context("nothing to migrate")?;
        put("nodes/5", &before["nodes/5"])?;
        Ok(migration.advance().await?)
    })?;
    ensure!(advance == Advance::Overtaken && read_keys(&lab)? == before);

    lab.keel(&MIGRATE)?;
    wait::until("the nodes to join", || cluster.status()?.check_settled(4))
}

/// It has far more keys and bytes than etcd takes in one transaction.
#[test]
fn a_large_migration_is_finished_wherever_it_was_interrupted() -> Result<()> {
    let lab = lab_with_sample("13", 3)?;
    let (config, mut large) = (Config::load(&lab.cluster().config_file(0))?, read_keys(&lab)?);
    // Indented, so that every value has to be rewritten.
    let mut policy = parse(&large["policy"])?;
    policy["firewall"]["rules"] = json!(vec![policy["firewall"]["rules"][0].clone(); 15_000]);
    large.insert("policy".to_owned(), format!("{policy} "));
    let (entry, mut node) = (format!("{:#}", parse(&large["shards/0"])?), parse(&large["nodes/0"])?);
    large.extend((0..4096).map(|shard| (format!("shards/{shard}"), entry.clone())));
    for id in 6..200 {
        (node["member"]["node"], node["name"]) = (json!(id), json!(format!("n{id}")));
        node["downtime_ms"] = json!(3_600_000);
        large.insert(format!("nodes/{id}"), node.to_string());
    }
    let respell = |text: &[u8]| Some(text.trim_ascii().to_vec());
    // Returns how many transactions it took, if they were enough.
    let migrate = |transactions: usize| {
        with_etcd(&lab, async |_| {
            let mut migration =
                config.etcd().await?.plan_migration(respell).await?.context("nothing to migrate")?;
            if !migration.has_begun() {
                migration.declare_off((0..200).map(NodeId).collect());
            }
            for made in 1..=transactions {
                match migration.advance().await? {
                    Advance::Finished => return Ok(Some(made)),
                    advance => ensure!(advance == Advance::Unfinished),
                }
            }
            Ok(None)
        })
    };
    write_keys(&lab, &large)?;
    let transactions = migrate(usize::MAX)?.context("it never ends")?;
    let whole = read_keys(&lab)?;
    ensure!(transactions > 40 && whole.len() == large.len() && whole["shards/4095"] != large["shards/4095"]);
    let run =
        |keys: &Keys| Ok::<_, anyhow::Error>(parse(&keys["nodes/199"])?["member"]["incarnation"].as_u64());
    ensure!(run(&whole)? == run(&large)?.map(|old| old + 1));
    ensure!(parse(&whole["nodes/199"])?["downtime_ms"] == 0, "its last run's ports would not rest");

    write_keys(&lab, &large)?;
    for _ in 0..transactions - 2 {
        ensure!(migrate(1)?.is_none());
        let spec = wait::until("the cluster spec", || lab.cluster().get_from_etcd("charter"))?;
        ensure!(parse(&spec)?["format"] == LAYOUT, "an old node could start");
        let read = with_etcd(&lab, async |_| Ok(config.etcd().await?.check_format().await))?;
        ensure!(
            matches!(read, Err(keel_etcd::Error::Format(it)) if it.cluster.newest.runtime == 13),
            "a new node could start"
        );
    }
    // As it is if the release of format 14 began the migration.
    let mut identity = parse(&whole["identity"])?;
    identity["formats"] = json!(Formats::default());
    wait::until("a write", || lab.cluster().put_in_etcd("identity", identity.to_string().as_bytes()))?;
    ensure!(lab.keel(&MIGRATE)?.contains("was interrupted"));
    ensure!(read_keys(&lab)? == whole);
    Ok(())
}

/// The collector of the sample's cluster read nothing, so its events were left in the spools.
fn expect_sent_again(lab: &TestLab, flows: &[OldFlow]) -> Result<()> {
    wait::until("the old events to be sent again", || {
        let records = BlockRecord::all(lab)?;
        let was_sent = |flow: &&OldFlow| {
            let is_old = |it: &BlockRecord| flow.at.parse().is_ok_and(|at| it.time <= at);
            records
                .iter()
                .any(|it| it.covers(flow.external) && it.subscriber == *flow.inside.ip() && is_old(it))
        };
        let sent = flows.iter().filter(was_sent).count();
        ensure!(sent == flows.len(), "only {sent} were");
        Ok(())
    })
}

fn parse(json: &str) -> Result<Value> {
    Ok(serde_json::from_str(json)?)
}

/// A lab whose nodes are stopped, and whose files and etcd are the sample's.
fn lab_with_sample(name: &str, nodes: usize) -> Result<TestLab> {
    let lab = TestLab::exactly(&Spec { manages_etcd: false, ..spec(nodes, &[])? })?;
    let cluster = lab.cluster();
    Daemon::signal_all(
        &(0..nodes).map(|node| cluster.node_daemon(node)).collect::<Vec<_>>(),
        Signal::SIGKILL,
    )?;
    run(command("cp").arg("-R").arg(sample(name).join(".")).arg(cluster.site().directory()))?;
    // The lab's etcd counts as the user's own, since no guard of it has the sample's key.
    for file in (0..nodes).map(|node| cluster.config_file(node)) {
        let mut config: toml::Table = fs::read_to_string(&file)?.parse()?;
        config.remove("etcd");
        fs::write(file, config.to_string())?;
    }
    let text = fs::read_to_string(sample(name).join("etcd.txt"))?;
    let under = |prefix| {
        let pairs = text.lines().filter_map(|line| line.strip_prefix(prefix)?.split_once(' '));
        pairs.map(|(key, value)| (key.to_owned(), value.to_owned())).collect::<Keys>()
    };
    let mut keys = under(PREFIX);
    // Or this would be a restored etcd.
    let header = with_etcd(&lab, async |mut client| Ok(client.member_list().await?.take_header()))?;
    let identity = parse(&keys["identity"])?;
    let [old, new] =
        [identity.get("etcd").unwrap_or(&identity), &json!(header.context("no header")?.cluster_id())]
            .map(Value::to_string);
    keys.insert("identity".to_owned(), keys["identity"].replace(&old, &new));
    write_under(&lab, HISTORY, &under(HISTORY))?;
    write_keys(&lab, &keys)?;
    Ok(lab)
}

fn with_etcd<T: Send>(lab: &TestLab, work: impl AsyncFnOnce(Client) -> Result<T> + Send) -> Result<T> {
    let leader = format!("{}:2379", Network::Cluster.node(lab.cluster().wait_for_etcd_leader()?));
    lab.cluster().admin().enter(|| {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        runtime.block_on(async { work(Client::connect([leader], None).await?).await })
    })
}

fn read_keys(lab: &TestLab) -> Result<Keys> {
    wait::until("etcd's keys", || {
        with_etcd(lab, async |mut client| {
            let answer = client.get(PREFIX, Some(GetOptions::new().with_prefix())).await?;
            answer
                .kvs()
                .iter()
                .map(|it| Ok((it.key_str()?[PREFIX.len()..].into(), it.value_str()?.into())))
                .collect()
        })
    })
}

/// In place of all that the cluster has.
fn write_keys(lab: &TestLab, keys: &Keys) -> Result<()> {
    write_under(lab, PREFIX, keys)
}

fn write_under(lab: &TestLab, prefix: &str, keys: &Keys) -> Result<()> {
    let put = |(key, value): (&String, &String)| TxnOp::put(format!("{prefix}{key}"), value.as_str(), None);
    let puts: Vec<_> = keys.iter().map(put).collect();
    wait::until("etcd to take the keys", || {
        with_etcd(lab, async |mut client| {
            client.delete(prefix, Some(DeleteOptions::new().with_prefix())).await?;
            for puts in puts.chunks(100) {
                client.txn(Txn::new().and_then(puts)).await?;
            }
            Ok(())
        })
    })
}

fn expect_refusal(lab: &TestLab, words: &[&str], expected: &str) -> Result<()> {
    let error = lab.keel(words).err().with_context(|| format!("`keel {}` worked", words.join(" ")))?;
    ensure!(format!("{error:#}").contains(expected), "it should say {expected:?}: {error:#}");
    Ok(())
}

/// Fails unless `new` has all that `old` has. It may have further fields.
fn expect_within(old: &Value, new: &Value) -> Result<()> {
    match (old, new) {
        (Value::Object(old), _) => {
            old.iter().try_for_each(|(name, old)| expect_within(old, &new[name]).context(name.clone()))
        }
        (Value::Array(old), Value::Array(new)) if old.len() == new.len() => {
            old.iter().zip(new).try_for_each(|(old, new)| expect_within(old, new))
        }
        _ => (old == new).then_some(()).with_context(|| format!("{old} has become {new}")),
    }
}
