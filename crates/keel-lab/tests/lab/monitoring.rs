//! What an operator sees: metrics, alerts and the dashboard through a real Prometheus, and `keel top` and `keel events`.

use std::fs;

use anyhow::{Context, Result, ensure};
use keel_lab::Spec;
use keel_lab::addresses::{Network, Side};
use keel_lab::system::{command, run, wait};
use serde_json::Value;

use crate::support::prometheus::{Prometheus, instance, monitoring_file};
use crate::support::promises::{expect_promises_kept, expect_service, start_load};
use crate::support::sockets::UdpFlow;
use crate::support::{Calm, SteadyLab, TWO_COPIES, TestLab, server, spec, steadily, subscriber};

const KILLED: usize = 0;
const UNPLUGGED: usize = 3;

#[test]
fn each_alert_is_valid_tested_and_in_the_runbook() -> Result<()> {
    for (words, file) in [
        (["check", "config"], "prometheus.yml"),
        (["check", "rules"], "alerts.yml"),
        (["test", "rules"], "alerts-test.yml"),
    ] {
        run(command("promtool").args(words).arg(monitoring_file(file)))?;
    }
    let [rules, tests, runbook] = ["alerts.yml", "alerts-test.yml", "../docs/operate/runbook.md"]
        .map(|it| fs::read_to_string(monitoring_file(it)));
    let (rules, tests, runbook) = (rules?, tests?, runbook?);
    let alerts: Vec<_> = rules.lines().filter_map(|line| line.trim().strip_prefix("- alert: ")).collect();
    let entries: Vec<_> = runbook.lines().filter_map(|line| line.strip_prefix("### ")).collect();
    assert!(!alerts.is_empty());
    assert_eq!(alerts, entries);
    for alert in alerts {
        assert!(tests.contains(&format!("- alertname: {alert}\n")), "{alert} has no test");
        assert!(rules.contains(&format!("runbook.md#{}\n", alert.to_lowercase())), "{alert} has no link");
    }
    Ok(())
}

#[test]
fn the_limit_on_subscribers_is_warned_of_before_anyone_is_refused() -> Result<()> {
    let lab = TestLab::of(&Spec {
        calm: true,
        pool: "198.18.0.0/32".parse()?,
        ..spec(3, &["subscribers.max=40"])?
    })?;
    let prometheus = Prometheus::start(lab.cluster())?;
    let open = |host| UdpFlow::open(&lab, subscriber(host, 5000), server(host, 70)).map(drop);
    (1..=30).try_for_each(open)?;
    lab.expect_no_warning()?;
    (31..=36).try_for_each(open)?;
    lab.expect_warning("subscribers have flows, and `subscribers.max` is 40")?;
    lab.expect_warning("of their room for subscribers")?;
    prometheus.expect("max(keel_subscribers_fullest_ratio) >= 0.9")?;
    prometheus.expect(r#"ALERTS{alertname="KeelSubscribersNearlyFull"}"#)?;
    assert_eq!(lab.counter("drop_subscribers_full")?, 0);
    Ok(())
}

#[test]
fn a_kill_and_an_unplugged_node_are_plain_to_see() -> Result<()> {
    steadily(|| TestLab::up(4, &[TWO_COPIES]), watch_a_kill_and_an_unplugged_node)
}

fn watch_a_kill_and_an_unplugged_node(lab: &SteadyLab) -> Result<()> {
    let calm = lab.calm()?;
    let prometheus = Prometheus::start(lab.cluster())?;
    let traffic = start_load(lab)?;
    check_pages(lab)?;
    check_calm(lab, &calm, &prometheus)?;

    let (calm, before) = (lab.calm()?, lab.wait_until_settled()?);
    let owned = before.map.iter().filter(|shard| shard.owner == "n0").count();
    let backed_up = before.map.iter().filter(|shard| shard.is_held_by("n0")).count() - owned;
    lab.kill_and_wait(KILLED)?;
    prometheus.expect(r#"ALERTS{alertname="KeelFailover", alertstate="firing"}"#)?;
    prometheus.expect(&format!(r#"ALERTS{{alertname="KeelNodeDown", instance="{}"}}"#, instance(KILLED)))?;
    check_events(lab, &calm.but_for(KILLED), owned, backed_up)?;
    check_top(lab)?;
    expect_service(&traffic)?;
    check_dashboard(lab, &prometheus)?;
    expect_promises_kept(lab, traffic)?;

    check_unplugged(lab, &prometheus)?;
    // With no node left to be their backup, the survivor's flows keep one copy.
    lab.cluster().kill_together(&[2, UNPLUGGED])?;
    prometheus.expect("sum(keel_flows_with_one_copy) == sum(keel_flows_owned + keel_flows_backed_up) > 0")?;
    prometheus.expect(r#"ALERTS{alertname="KeelShardsWithoutOwner"}"#)?;
    let frame = lab.keel(&["top", "--frames", "1", "--interval-ms", "50"])?;
    println!("{frame}");
    assert!(frame.contains("24 SHARDS UNPROTECTED") && frame.matches('!').count() > 1, "{frame}");
    Ok(())
}

/// A page's text, and then its status.
pub fn get(lab: &TestLab, node: usize, page: &str) -> Result<String> {
    let mut curl = command("curl");
    curl.args(["-sS", "--noproxy", "*", "--max-time", "10", "--write-out", "%{http_code}"]);
    lab.cluster().admin().run(curl.arg(format!("http://{}{page}", instance(node))))
}

fn check_pages(lab: &TestLab) -> Result<()> {
    assert_eq!(get(lab, 1, "/healthz")?, "alive\n200");
    assert_eq!(get(lab, 1, "/readyz")?, "ready\n200");
    assert!(get(lab, 1, "/metric")?.ends_with("404"));
    let (page, file) = (get(lab, 1, "/metrics")?, lab.cluster().site().path("metrics.txt"));
    fs::write(&file, page.strip_suffix("200").context("the scrape failed")?)?;
    run(command("promtool").args(["check", "metrics"]).stdin(fs::File::open(file)?))?;

    // A rule that misspells a metric or a reason would never fire.
    let rules = fs::read_to_string(monitoring_file("alerts.yml"))?;
    let words = rules.split(|letter: char| !letter.is_alphanumeric() && letter != '_');
    for metric in words.filter(|word| word.starts_with("keel_")) {
        assert!([' ', '{'].iter().any(|end| page.contains(&format!("\n{metric}{end}"))), "no {metric}");
    }
    for reasons in rules.split("{reason=").skip(1).filter_map(|rest| rest.split('"').nth(1)) {
        for reason in reasons.split('|').map(|reason| reason.trim_end_matches(".*")) {
            assert!(page.contains(&format!("{{reason=\"{reason}\"}}")), "no reason {reason}");
        }
    }
    Ok(())
}

fn check_calm(lab: &SteadyLab, calm: &Calm, prometheus: &Prometheus) -> Result<()> {
    prometheus.expect("count(keel_failovers_total) == 4")?;
    prometheus.expect("sum(keel_shards_owned) == 24 and sum(keel_shards_with_one_copy) == 0")?;
    prometheus
        .expect("0 < sum(keel_flows_owned) <= sum(keel_table_records_used) < sum(keel_table_records)")?;
    // 256 addresses, each with 1,008 blocks.
    prometheus.expect("0 < sum(keel_pool_blocks_used) < (sum(keel_pool_blocks) == 256 * 1008)")?;
    prometheus.expect("0 < sum(keel_commit_latency_seconds_count) <= sum(keel_packets_released_total)")?;
    let firing = prometheus.query(r#"ALERTS{alertstate="firing"}"#)?;
    let false_alarms = match lab.expect_no_failover(calm)? {
        true => prometheus.query(r#"ALERTS{alertstate="firing", alertname!="KeelFailover"}"#)?,
        false => firing,
    };
    assert!(false_alarms.is_empty(), "{}", lab.keel(&["events"])?);
    Ok(())
}

fn check_events(lab: &SteadyLab, calm: &Calm, owned: usize, backed_up: usize) -> Result<()> {
    let event = wait::until("the whole story", || {
        let all: Value = serde_json::from_str(&lab.keel(&["events", "--json"])?)?;
        let event = all["events"].as_array().and_then(|all| all.iter().rfind(|it| it["node"] == "n0"));
        ensure!(all["not_asked"] == serde_json::json!(["n0"]), "{all}");
        event.filter(|event| event["two_copies_ms"].is_number()).cloned().with_context(|| all.to_string())
    })?;
    let times =
        ["suspected_ms", "confirmed_ms", "map_rewritten_ms", "two_copies_ms"].map(|it| event[it].as_f64());
    assert!(times[0] > Some(0.0) && times.is_sorted(), "{event}");
    assert_eq!(event["outcome"], "failed");
    // A second failover takes its share of the witnesses and of the shards.
    if !lab.expect_no_failover(calm)? {
        assert_eq!(event["witnesses"].as_array().map(Vec::len), Some(3), "{event}");
        assert_eq!(
            event["shards"],
            serde_json::json!({
                "taken_over": owned, "given_new_backup": backed_up, "lost": 0,
                "kept": owned + backed_up, "readmitted": 0, "recovered": 0,
            })
        );
    }
    let text = lab.keel(&["events"])?;
    println!("{text}");
    assert!(text.contains("n0 failed; noticed by") && text.contains("two copies again"), "{text}");
    Ok(())
}

fn check_top(lab: &TestLab) -> Result<()> {
    let frames = lab.keel(&["top", "--frames", "2", "--interval-ms", "200"])?;
    println!("{frames}");
    for words in ["1 OF 4 NODES DOWN", "n0   unreachable", "n0 failed: suspected"] {
        assert_eq!(frames.matches(words).count(), 2, "{words:?} in\n{frames}");
    }
    assert!(frames.contains("Packets sent: ") && !frames.contains(" 0/s at most"), "{frames}");
    Ok(())
}

fn check_dashboard(lab: &TestLab, prometheus: &Prometheus) -> Result<()> {
    let dashboard: Value = serde_json::from_str(&fs::read_to_string(monitoring_file("dashboard.json"))?)?;
    // The panel of drops leaves out reasons that are at zero.
    wait::until("a stray packet to be counted", || {
        lab.host(Side::Outside)
            .enter(|| Ok(std::net::UdpSocket::bind("0.0.0.0:0")?.send_to(b"?", "198.18.0.9:9")?))?;
        ensure!(
            !prometheus.query(r#"rate(keel_drops_total{reason="no_flow"}[1m]) > 0"#)?.is_empty(),
            "none is"
        );
        Ok(())
    })?;
    for panel in dashboard["panels"].as_array().context("no panels")? {
        for target in panel["targets"].as_array().context("no targets")? {
            let query = target["expr"].as_str().context("no query")?;
            prometheus.expect(&query.replace("$job", "keel").replace("$__rate_interval", "1m"))?;
        }
    }
    Ok(())
}

/// One node's cable to the routers is pulled, and its shards leave. Then the others' are, and they have nowhere better to be.
fn check_unplugged(lab: &TestLab, prometheus: &Prometheus) -> Result<()> {
    let alert = format!(r#"ALERTS{{alertname="KeelBfdDownWithShards", instance="{}"}}"#, instance(UNPLUGGED));
    let unplug =
        |node| lab.cluster().node_namespace(node).ip(&format!("link set dev {} down", Network::Wire.name()));
    unplug(UNPLUGGED)?;
    lab.cluster().wait_until_protected_without(UNPLUGGED)?;
    prometheus
        .expect(&format!(r#"ALERTS{{alertname="KeelBfdDown", instance="{}"}}"#, instance(UNPLUGGED)))?;
    prometheus.expect(&format!("absent({alert})"))?;
    [1, 2].into_iter().try_for_each(|node| unplug(node).map(drop))?;
    prometheus.expect(&alert)?;
    assert_eq!(get(lab, UNPLUGGED, "/readyz")?, "not ready: BFD is down with every inside router\n503");
    assert_eq!(get(lab, UNPLUGGED, "/healthz")?, "alive\n200");
    lab.keel(&["drain", "n3"])?;
    prometheus.expect(&format!("absent({alert})"))
}
