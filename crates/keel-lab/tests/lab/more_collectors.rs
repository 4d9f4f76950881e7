//! Further collectors get what they ask for, each in its own format and at its own pace.

use std::fs;
use std::ops::Range;
use std::path::Path;

use anyhow::{Result, ensure};
use keel_lab::cluster::issue_certificates;
use keel_lab::system::wait;

use crate::accounts::{lab, path, report};
use crate::collectors::Running;
use crate::support::collector::COLLECTOR;
use crate::support::sockets::UdpFlow;
use crate::support::{TestLab, server, spec, subscriber, unique_name};

#[test]
fn each_collector_has_its_own_progress_through_a_kill() -> Result<()> {
    let folder = std::env::temp_dir().join(unique_name());
    fs::create_dir(&folder)?;
    with_certificates_in(&folder).and(fs::remove_dir_all(&folder).map_err(Into::into))
}

fn with_certificates_in(folder: &Path) -> Result<()> {
    issue_certificates(folder, &[[192, 0, 2, 1].into()])?;
    let folder = folder.display();
    let more = format!(
        "log.more_collectors=[{{name='siem', address='192.0.2.1:6514', protocol='syslog-tls', events=['blocks', 'flows', 'accounts'], \
         tls={{ca_file='{folder}/ca.pem', cert_file='{folder}/client.pem', key_file='{folder}/client.key'}}, \
         templates={{block='block of {{subscriber}}', flow='flow of {{subscriber}}', account='account of {{subscriber}}'}}}}, \
         {{name='plain', address='192.0.2.1:514', protocol='syslog-udp'}}]"
    );
    let first = format!("log.collector={COLLECTOR}");
    let lab = lab(spec(4, &[&first, "log.protocol=syslog-tcp", "subscribers.log_flows=true", &more])?)?;
    // The inputs are named after the files that they write.
    let rsyslog = |inputs: &[&str]| {
        let input = |name: &&str| {
            let how = match *name {
                "first" => r#"type="imptcp" port="4739""#,
                "siem" => r#"type="imtcp" port="6514""#,
                _ => r#"type="imudp" port="514""#,
            };
            let file = path(&lab, name);
            format!(
                r#"input({how} address="192.0.2.1" ruleset="{name}")
                   ruleset(name="{name}") {{ action(type="omfile" file="{file}" template="body") }}
                "#
            )
        };
        let (config, inputs) = (path(&lab, "rsyslog.conf"), String::from_iter(inputs.iter().map(input)));
        let rules = format!(
            r#"global(defaultNetstreamDriverCAFile="{folder}/ca.pem"
                 defaultNetstreamDriverCertFile="{folder}/member.pem" defaultNetstreamDriverKeyFile="{folder}/member.key")
               module(load="imtcp" streamDriver.name="ossl" streamDriver.mode="1" streamDriver.authMode="x509/certvalid")
               module(load="imptcp") module(load="imudp") template(name="body" type="string" string="%msgid% %msg%\n")
               {inputs}"#
        );
        fs::write(&config, rules)?;
        Running::start(&lab, &format!("rsyslogd -n -iNONE -f {config}"))
    };
    let log_in = |hosts: Range<u8>, node| {
        hosts.into_iter().try_for_each(|host| {
            report(
                &lab,
                node,
                "Start",
                &format!("user{host}"),
                &format!("Framed-IP-Address=100.64.0.{host}"),
            )?;
            UdpFlow::open(&lab, subscriber(host, 5000), server(host, 70)).map(drop)
        })
    };

    let collectors = rsyslog(&["first", "plain"])?;
    log_in(1..13, 3)?;
    lab.expect_warning("does not reach the collector `siem`")?;
    expect(&lab, "first", 1..13, &[("BLOCK", JSON), ("FLOW", JSON), ("ACCOUNT", JSON)])?;
    expect(&lab, "plain", 1..13, &[("BLOCK", JSON)])?;

    // The one that was down gets what it has missed, though a disk is lost and the others are down now.
    lab.kill_and_wait(3)?;
    fs::remove_dir_all(path(&lab, "blocks/n3"))?;
    drop(collectors);
    log_in(13..20, 0)?;
    let collectors = rsyslog(&["siem"])?;
    let in_words = [("BLOCK", "block of @\n"), ("FLOW", "flow of @\n"), ("ACCOUNT", "account of @\n")];
    expect(&lab, "siem", 1..20, &in_words)?;
    fs::write(path(&lab, "siem"), "")?;
    lab.keel(&["resend", "--from", "2020-01-01T00:00:00Z", "--collector", "siem"])?;
    expect(&lab, "siem", 1..20, &in_words)?;

    drop(collectors);
    lab.cluster().restart(3)?;
    let _collectors = rsyslog(&["first", "plain", "siem"])?;
    expect(&lab, "plain", 1..20, &[("BLOCK", JSON)])?;
    let plain = fs::read_to_string(path(&lab, "plain"))?;
    ensure!(!plain.contains("FLOW ") && !plain.contains("ACCOUNT "), "it did not ask for these: {plain}");
    lab.expect_no_warning()
}

const JSON: &str = r#""subscriber":"@""#;

/// Each kind of event is given as its id, and some text in which `@` is the subscriber.
fn expect(lab: &TestLab, file: &str, hosts: Range<u8>, kinds: &[(&str, &str)]) -> Result<()> {
    wait::until("the collector to have every event", || {
        let text = fs::read_to_string(path(lab, file))?;
        for (host, (id, words)) in hosts.clone().flat_map(|host| kinds.iter().map(move |it| (host, it))) {
            let words = words.replace('@', &format!("100.64.0.{host}"));
            let has = text.split_inclusive('\n').any(|it| it.starts_with(id) && it.contains(&words));
            ensure!(has, "{file} has no {id} with {words}");
        }
        Ok(())
    })
}
