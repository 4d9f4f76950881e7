//! `keel snmp`: a subagent of snmpd, which has the figures of `keel status` and sends traps when they change.

mod agentx;
mod mib;

use std::io::Write;
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, MutexGuard};
use std::thread::{self, sleep};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};

use self::agentx::{CLOSE, Instances, NOTIFY, OPEN, Oid, Pdu, REGISTER, RESPONSE, Value, Writer};
use self::mib::{Mib, Told, Trap};
use crate::admin::Client;
use crate::config::Config;
use crate::output::{complain, say};
use crate::process::block_on;

/// NET-SNMP-MIB's `netSnmpPlaypen`, which is for local use, since Keel has no enterprise number.
const USUAL_ROOT: &str = "1.3.6.1.4.1.8072.9999.9999.6888";
const SNMP_TRAP_OID: [u32; 11] = [1, 3, 6, 1, 6, 3, 1, 1, 4, 1, 0];
const USUAL_PRIORITY: u8 = 127;
/// For snmpd to answer, or to take what it is sent.
const PATIENCE: Duration = Duration::from_secs(5);
const CONNECT_EVERY: Duration = Duration::from_secs(1);
/// So many wait while snmpd is away. The oldest go first.
const MOST_TRAPS: usize = 1000;

/// The arguments of `keel snmp`.
#[derive(clap::Args)]
pub struct Snmp {
    /// snmpd's AgentX socket.
    #[arg(long, value_name = "PATH", default_value = "/var/agentx/master")]
    agentx: PathBuf,
    /// Where the MIB lies. Give each cluster its own, if one snmpd serves several.
    #[arg(long, value_name = "OID", default_value = USUAL_ROOT, value_parser = root)]
    root: Oid,
    /// How often to ask the cluster.
    #[arg(long, value_name = "SECONDS", default_value_t = 10, value_parser = clap::value_parser!(u64).range(1..=3600))]
    interval: u64,
    /// Print the MIB, and exit. That needs no configuration.
    #[arg(long)]
    mib: bool,
}

fn root(text: &str) -> Result<Oid, &'static str> {
    let parts =
        text.trim().trim_start_matches('.').split('.').map(|it| it.parse().ok()).collect::<Option<Oid>>();
    parts
        .filter(|it| it.starts_with(&[1, 3]) && (3..=32).contains(&it.len()))
        .ok_or("write up to 32 numbers, as in 1.3.6.1.4.1.32473.1")
}

/// What the two threads share.
#[derive(Default)]
struct Agent {
    instances: Instances,
    /// With its id.
    session: Option<(UnixStream, u32)>,
    /// Each waits until snmpd has answered it, with the id of its packet once it has been sent in this session.
    traps: Vec<(Trap, Option<u32>)>,
    packets: u32,
}

impl Agent {
    fn begin_session(&mut self, stream: UnixStream, session: u32) {
        self.session = Some((stream, session));
        self.traps.iter_mut().for_each(|(_, packet)| *packet = None);
        self.send_traps();
    }

    fn send_traps(&mut self) {
        self.traps.drain(..self.traps.len().saturating_sub(MOST_TRAPS));
        let Some((stream, session)) = &mut self.session else { return };
        for ((name, bindings), packet) in self.traps.iter_mut().filter(|(_, packet)| packet.is_none()) {
            let mut payload = Writer::default();
            payload.binding(&SNMP_TRAP_OID, &Value::Name(name.clone()));
            bindings.iter().for_each(|(name, value)| _ = payload.binding(name, value));
            self.packets = self.packets.wrapping_add(1);
            *packet = Some(self.packets);
            if stream.write_all(&payload.pdu(NOTIFY, [*session, 0, self.packets])).is_err() {
                // The other thread then connects again.
                return drop(stream.shutdown(std::net::Shutdown::Both));
            }
        }
    }

    /// RFC 2741, section 7.1.10. A trap that snmpd has refused would only be refused again.
    fn note_answer(&mut self, pdu: &Pdu) {
        self.traps.retain(|&(_, packet)| pdu.kind != RESPONSE || packet != Some(pdu.ids[2]));
    }
}

fn locked(agent: &Mutex<Agent>) -> MutexGuard<'_, Agent> {
    agent.lock().expect("nothing panics under this lock")
}

impl Snmp {
    /// Runs until it is killed. Neither snmpd nor the cluster need be there.
    pub fn run(&self, path: &Path, load: fn(&Path) -> Result<Config>) -> Result<()> {
        let mib = Mib { root: self.root.clone() };
        if self.mib {
            say!("{}", mib.text());
            return Ok(());
        }
        let (mut config, agent, mut told) = (load(path)?, Mutex::<Agent>::default(), Told::default());
        let (mut client, mut last_complaint) = (None::<Client>, None);
        let mut look = || {
            config.reread_key(path);
            let asking = async {
                let found = Client::find(&config).await;
                let complaint = found.as_ref().err().map(|error| format!("{error:#}"));
                complaint.iter().filter(|_| complaint != last_complaint).for_each(complain);
                last_complaint = complaint;
                // Without etcd and the file's own node, the nodes that were found before are all there is to ask.
                client = found.ok().or(client.take().map(|it| it.with_key(config.credentials())));
                Ok(client.as_ref().context("no node was ever found")?.status().await)
            };
            let status =
                block_on(asking).ok().filter(|it| it.summary.nodes.iter().any(|node| node.answered()));
            let instances = mib.instances(status.as_ref());
            let (traps, mut agent) = (mib.traps(&mut told, status, &instances), locked(&agent));
            agent.instances = instances;
            agent.traps.extend(traps.into_iter().map(|trap| (trap, None)));
            agent.send_traps();
        };
        look();
        thread::scope(|scope| {
            scope.spawn(|| self.stay_connected(&agent));
            loop {
                sleep(Duration::from_secs(self.interval));
                look();
            }
        })
    }

    fn stay_connected(&self, agent: &Mutex<Agent>) {
        let mut last_complaint = String::new();
        loop {
            let Err(error) = self.serve(agent);
            let complaint = format!("snmpd at {}: {error:#}; trying again", self.agentx.display());
            if locked(agent).session.take().is_some() || complaint != last_complaint {
                complain(&complaint);
            }
            last_complaint = complaint;
            sleep(CONNECT_EVERY);
        }
    }

    /// One session.
    fn serve(&self, agent: &Mutex<Agent>) -> Result<std::convert::Infallible> {
        let mut stream = UnixStream::connect(&self.agentx)
            .context("check `master agentx` and `agentXPerms` in snmpd.conf")?;
        stream.set_write_timeout(Some(PATIENCE)).and(stream.set_read_timeout(Some(PATIENCE)))?;
        let mut ask = |pdu: &[u8], what: &str| {
            stream.write_all(pdu)?;
            let response = Pdu::read(&mut stream)?;
            ensure!(response.error() == Some(0), "it has refused {what}");
            Ok(response.ids[0])
        };
        let session = ask(
            &Writer::default().bytes(&[0; 4]).oid(&self.root).text("Keel").pdu(OPEN, [0; 3]),
            "a session",
        )?;
        let register = Writer::default()
            .bytes(&[0, USUAL_PRIORITY, 0, 0])
            .oid(&self.root)
            .pdu(REGISTER, [session, 0, 0]);
        ask(&register, "the OID, which another subagent may have")?;
        stream.set_read_timeout(None)?;
        say!("Registered with snmpd at {}.", self.agentx.display());
        locked(agent).begin_session(stream.try_clone()?, session);
        loop {
            let request = Pdu::read(&mut stream)?;
            if request.kind == CLOSE {
                bail!("it has ended the session");
            }
            // Under the lock, so that no trap comes between its bytes.
            let mut agent = locked(agent);
            agent.note_answer(&request);
            request.response(&agent.instances).iter().try_for_each(|it| stream.write_all(it))?;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_trap_is_sent_again_in_each_session_until_snmpd_has_answered_it() {
        let traps = [1, 2].map(|number| ((vec![1, 3, number], Vec::new()), None));
        let mut agent = Agent { traps: traps.into(), ..Agent::default() };
        for left in [2, 1, 0] {
            let (ours, mut snmpd) = UnixStream::pair().unwrap();
            agent.begin_session(ours, 7);
            agent.send_traps();
            agent.session = None;
            let sent = Vec::from_iter(std::iter::from_fn(|| Pdu::read(&mut snmpd).ok()));
            assert_eq!(sent.len(), left);
            for first in sent.iter().take(1) {
                let answer = Writer::default().bytes(&[0; 8]).pdu(RESPONSE, first.ids);
                agent.note_answer(&Pdu::read(&mut &answer[..]).unwrap());
            }
        }
    }
}
