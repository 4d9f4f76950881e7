//! curl uses the HTTP API of a running cluster.

use std::fs;
use std::net::SocketAddrV4;
use std::thread;

use anyhow::{Context, Result, ensure};
use keel_lab::addresses::Side;
use keel_lab::cluster::issue_certificates;
use keel_lab::system::{command, wait};
use serde_json::{Value, json};

use crate::accounts::path;
use crate::support::sockets::{UdpFlow, deliver, udp};
use crate::support::{TestLab, server, subscriber};

const CLASS: &str = "subscribers.classes=[{name='gold & co', prefixes=['100.64.9.0/24'], flow_limit=77}]";
/// Two servers, one with TLS.
const BASES: [&str; 2] = ["https://192.0.2.1:8443", "http://127.0.0.1:8080"];

struct Client<'a> {
    lab: &'a TestLab,
    base: &'a str,
    token: &'a str,
}

impl Client<'_> {
    /// The `request` is a method and a path.
    fn send(&self, request: &str, body: Option<&str>) -> Result<(u16, Value)> {
        let (method, target) = request.split_once(' ').context("no method")?;
        let mut curl = command("curl");
        curl.args(["-sS", "--noproxy", "*", "-w", "%{http_code}", "--cacert", &path(self.lab, "api/ca.pem")]);
        curl.args(["-X", method, "--oauth2-bearer", self.token, &format!("{}{target}", self.base)]);
        let said = self.lab.cluster().admin().run(curl.args(body.iter().flat_map(|it| ["--json", it])))?;
        let (document, status) = said.trim().rsplit_once('\n').context("no body")?;
        Ok((status.parse()?, document.parse()?))
    }

    /// It must succeed, and be as the server's OpenAPI document says.
    fn ask(&self, request: &str, body: Option<Value>) -> Result<Value> {
        let (status, answer) = self.send(request, body.map(|it| it.to_string()).as_deref())?;
        ensure!(status == 200, "{request}: {status} {answer}");
        let (method, route) =
            request.split('?').next().and_then(|it| it.split_once(' ')).context("no method")?;
        let operation = &self.send("GET /openapi.json", None)?.1["paths"][route][method.to_lowercase()];
        let schema = &operation["responses"]["200"]["content"]["application/json"]["schema"];
        for (key, property) in schema["properties"].as_object().context("it is not described")? {
            let kind = match answer.get(key).with_context(|| format!("{request} has no {key}"))? {
                Value::Null => "null",
                Value::Bool(_) => "boolean",
                Value::Number(_) => "integer",
                Value::String(_) => "string",
                Value::Array(_) => "array",
                Value::Object(_) => "object",
            };
            assert!(property["type"].to_string().contains(kind), "{request}: {key} is {kind}");
        }
        Ok(answer)
    }
}

/// Starts a command that does not end, on the operator's host.
pub fn start_keel(lab: &TestLab, name: &str, words: &[&str]) -> Result<()> {
    let (program, config) = (lab.cluster().keel()?.get_program().display().to_string(), path(lab, "n0.toml"));
    lab.cluster()
        .site()
        .daemon(name)
        .start(&lab.cluster().admin(), &[&[&program, "--config", &config], words].concat())
}

/// Returns a token for all roles, and one for a monitor.
fn start_servers(lab: &TestLab) -> Result<[String; 2]> {
    let (folder, tokens) = (path(lab, "api"), path(lab, "api/tokens.toml"));
    fs::create_dir(&folder)?;
    issue_certificates(folder.as_ref(), &[[192, 0, 2, 1].into()])?;
    let [chain, key] = ["pem", "key"].map(|it| format!("{folder}/member.{it}"));
    let with_tls = ["--listen", "192.0.2.1:8443", "--cert-file", &chain, "--key-file", &key];
    for (name, options) in [("api-tls", &with_tls[..]), ("api", &["--listen", "127.0.0.1:8080"])] {
        start_keel(lab, name, &[&["api", "--tokens", &tokens], options].concat())?;
    }
    for base in BASES {
        wait::until("the API to answer", || {
            Client { lab, base, token: "none" }.send("GET /openapi.json", None)
        })?;
    }
    let token = |name, roles| {
        anyhow::Ok(lab.keel(&["api-token", name, "--roles", roles, "--tokens", &tokens])?.trim().to_owned())
    };
    Ok([token("portal", "monitor,support,trace,provision")?, token("nms", "monitor")?])
}

#[test]
fn questions_are_answered_and_edits_at_once_all_succeed_through_a_kill() -> Result<()> {
    let lab = TestLab::up(4, &["log.directory=blocks", CLASS])?;
    let [token, _] = start_servers(&lab)?;
    let clients = BASES.map(|base| Client { lab: &lab, base, token: &token });
    let (client, flow) = (&clients[0], UdpFlow::open(&lab, subscriber(1, 5000), server(1, 70))?);
    UdpFlow::open(&lab, subscriber(1, 5001), server(1, 71))?;
    assert_eq!(client.ask("GET /v1/status", None)?["shards_stalled"], 0);
    assert_eq!(
        client.ask("GET /v1/subscribers?limit=1", None)?["subscribers"][0]["subscriber"],
        "100.64.0.1"
    );
    let listed = client.ask("GET /v1/flows?subscriber=100.64.0.1&protocol=udp&limit=1", None)?;
    let flows = listed["flows"].as_array().context("no flows")?;
    ensure!(flows.len() == 1 && flows[0]["state"] == "answered" && listed["more"] == true, "{listed}");
    wait::until("the log to be complete", || {
        let found = client.ask(&format!("GET /v1/who?external={}", flow.external), None)?;
        ensure!(found["answer"] == "held" && found["holders"][0]["subscriber"] == "100.64.0.1", "{found}");
        Ok(())
    })?;

    let external = |port| SocketAddrV4::new(*flow.external.ip(), port);
    let forward =
        |port| json!({ "protocol": "udp", "external": external(port), "inside": subscriber(1, port) });
    let member = |host| json!({ "class": "gold & co", "subscriber": format!("100.64.1.{host}"), "comment": "ticket é" });
    let edits = |ports: std::ops::Range<u16>| {
        ports
            .flat_map(|it| [("POST /v1/forwards", forward(it)), ("POST /v1/members", member(it))])
            .enumerate()
    };
    thread::scope(|scope| {
        let clients = &clients;
        let send =
            |(at, (request, body)): (usize, _)| scope.spawn(move || clients[at % 2].ask(request, Some(body)));
        Vec::from_iter(edits(1..5).map(send)).into_iter().try_for_each(|it| {
            let answer = it.join().expect("it does not panic")?;
            ensure!(answer["changes"] != json!([]), "{answer}");
            Ok(())
        })
    })?;
    // After a 503 it is safe to try again.
    let victim = lab.owner_of(flow.inside)?;
    thread::scope(|scope| {
        let killing = scope.spawn(|| lab.kill_and_wait(victim));
        for (at, (request, body)) in edits(5..8) {
            wait::until("an edit to succeed", || {
                let (status, answer) = clients[at % 2].send(request, Some(&body.to_string()))?;
                assert!([200, 503].contains(&status), "{status} {answer}");
                (status == 200).then_some(()).context(answer)
            })?;
        }
        killing.join().expect("it does not panic")
    })?;
    for port in 1..8 {
        let home = udp(&lab, Side::Inside, subscriber(1, port))?;
        deliver(&udp(&lab, Side::Outside, server(2, 70))?, external(port), &home)?;
        assert_eq!(
            client.ask(&format!("GET /v1/subscriber?address=100.64.1.{port}"), None)?["flow_limit"],
            77
        );
    }
    assert_eq!(client.ask("POST /v1/forwards", Some(forward(1)))?["changes"], json!([]));

    let spare = flow.external.ip().to_bits() ^ 0x80;
    let spare = std::net::Ipv4Addr::from_bits(spare).to_string();
    client.ask("POST /v1/exclusions", Some(json!({ "address": spare })))?;
    client.ask(&format!("DELETE /v1/exclusions?address={spare}&dry_run=true"), None)?;
    client.ask(&format!("DELETE /v1/forwards?protocol=udp&external={}", external(1)), None)?;
    client.ask("DELETE /v1/members?class=gold+%26+co&subscriber=100.64.1.1", None)?;
    lab.keel(&["edit", "remove-member", "--class", "gold & co", "--subscriber", "100.64.1.2", "--yes"])?;
    let settings = &client.ask("GET /v1/policy", None)?["settings"];
    let lists = [
        &settings["nat"]["forwards"],
        &settings["nat"]["exclude"],
        &settings["subscribers"]["classes"][0]["prefixes"],
    ];
    assert_eq!(lists.map(|it| it.as_array().map(Vec::len)), [6, 1, 6].map(Some), "{settings}");
    client.ask(&format!("DELETE /v1/exclusions?address={spare}"), None)?;

    lab.expect_answer(
        &["policy", "history"],
        "portal (API, from 192.0.2.1): remove 100.64.1.1/32 from the class",
    )?;
    let audited = lab.keel(&["audit-log"])?;
    for words in ["portal (API, from 127.0.0.1)", "edit add-exclusion --address=", "who -- 198.18."] {
        ensure!(audited.contains(words), "no {words} in {audited}");
    }
    flow.expect_alive()
}

#[test]
fn what_can_never_be_answered_is_refused_and_a_rotated_key_is_taken_up() -> Result<()> {
    let lab = TestLab::up(3, &["log.directory=blocks"])?;
    let [token, _] = start_servers(&lab)?;
    let [client, reader] =
        [BASES[1], "http://127.0.0.1:8081"].map(|base| Client { lab: &lab, base, token: &token });
    lab.keel(&["grant", "desk", &path(&lab, "desk")])?;
    let (config, tokens) = (path(&lab, "desk/keel.toml"), path(&lab, "api/tokens.toml"));
    start_keel(
        &lab,
        "reader",
        &["api", "--config", &config, "--tokens", &tokens, "--listen", "127.0.0.1:8081"],
    )?;
    wait::until("the reader's server", || reader.ask("GET /v1/status", None))?;
    for (server, request) in [
        (&client, "GET /v1/who?external=198.19.7.7:40000"),
        (&client, "GET /v1/who?subscriber=10.0.0.1"),
        (&reader, "DELETE /v1/exclusions?address=198.18.0.1"),
    ] {
        assert_eq!(server.send(request, None)?.0, 422, "{request}");
    }

    let (old, new) = (fs::read_to_string(path(&lab, "key"))?, "5a".repeat(32));
    for keys in [format!("{}\n{new}", old.trim()), new] {
        fs::write(path(&lab, "key"), keys)?;
        for node in 0..3 {
            lab.cluster().stop(node)?;
            lab.cluster().start_stopped(node)?;
            lab.wait_until_settled()?;
        }
    }
    client.ask("GET /v1/status", None).map(drop)
}

#[test]
fn a_request_that_is_wrong_or_not_allowed_is_refused_and_changes_nothing() -> Result<()> {
    let lab = TestLab::up(3, &[CLASS])?;
    let [token, of_monitor] = start_servers(&lab)?;
    let with = |token| Client { lab: &lab, base: BASES[0], token };
    let version = with(&token).ask("GET /v1/policy", None)?["version"].clone();
    let long = format!(r#"{{"comment": "{}"}}"#, "x".repeat(20_000));
    for (token, request, body, status, words) in [
        ("keel_0", "GET /v1/status", None, 401, "not known"),
        (&of_monitor, "GET /v1/flows", None, 403, "`support`"),
        (&of_monitor, "DELETE /v1/exclusions?address=198.18.0.1", None, 403, "`provision`"),
        (&token, "GET /v1/nothing", None, 404, "openapi.json"),
        (&token, "PUT /v1/forwards", None, 405, "openapi.json"),
        (&token, "GET /v1/flows?limit=20001", None, 400, "20000"),
        (&token, "GET /v1/who?external=198.18.0.1:2000&at=soon", None, 400, "cannot use the time"),
        (&token, "GET /v1/subscriber?address=203.0.113.9", None, 422, "subscribers.prefixes"),
        (&token, "POST /v1/forwards", Some("[1"), 400, "no JSON object"),
        (&token, "POST /v1/forwards", Some(&long), 413, "16384"),
        (
            &token,
            "POST /v1/members",
            Some(r#"{"class": "tin", "subscriber": "100.64.0.1"}"#),
            422,
            "no class",
        ),
        (
            &token,
            "POST /v1/forwards",
            Some(r#"{"protocol": "tcp", "external": "203.0.113.9:80", "inside": "100.64.0.1:80"}"#),
            422,
            "nothing was changed",
        ),
    ] {
        let (came, answer) = with(token).send(request, body)?;
        ensure!(came == status && answer["error"].to_string().contains(words), "{request}: {came} {answer}");
    }
    assert_eq!(with(&token).ask("GET /v1/policy", None)?["version"], version);
    with(&of_monitor).ask("GET /v1/status", None)?;
    fs::write(path(&lab, "api/tokens.toml"), "")?;
    assert_eq!(with(&of_monitor).send("GET /v1/status", None)?.0, 401);
    let refusal = lab.keel(&["api", "--listen", "192.0.2.1:8081"]).expect_err("it serves in the clear");
    ensure!(format!("{refusal:#}").contains("--cert-file"), refusal);
    Ok(())
}
