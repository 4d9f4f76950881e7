//! Asks a fencing agent whether a server has power.

use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use nix::sys::signal::{Signal, killpg};
use nix::unistd::Pid;
use tokio::io::AsyncWriteExt;
use tokio::process::Command;
use tokio::time::timeout;

use crate::config::Fencing;

/// Longer than the agents' own default timeouts.
const PATIENCE: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Power {
    On,
    Off,
}

pub(crate) const UNLISTED: &str = "a node's `fencing.servers` lacks it";

/// An agent that has not ended, and whatever it has started, such as an `ipmitool` that holds a session. All end with this.
struct ProcessGroup(Option<u32>);

impl Drop for ProcessGroup {
    fn drop(&mut self) {
        if let Some(leader) = self.0 {
            _ = killpg(Pid::from_raw(leader.cast_signed()), Signal::SIGKILL);
        }
    }
}

pub(crate) async fn ask(settings: &Fencing, node: &str) -> Result<Power> {
    let question = settings.question(node).context(UNLISTED)?;
    let run = async {
        let mut agent = Command::new(&settings.agent);
        agent.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()).process_group(0);
        let mut agent = agent.spawn()?;
        let mut group = ProcessGroup(agent.id());
        // An agent that has not read it says why in its own words.
        _ = agent.stdin.take().expect("it is piped").write_all(question.as_bytes()).await;
        agent.wait_with_output().await.inspect(|_| _ = group.0.take())
    };
    let agent = settings.agent.display();
    let output =
        timeout(PATIENCE, run).await.ok().with_context(|| format!("{agent} took over {PATIENCE:?}"))?;
    let output = output.with_context(|| format!("cannot run {agent}"))?;
    let [said, complaint] = [&output.stdout, &output.stderr].map(|bytes| String::from_utf8_lossy(bytes));
    // A shell or Python that cannot even start the agent exits with 2 as well, so the code alone is not believed.
    match (output.status.code(), said.lines().find_map(|line| line.trim().strip_prefix("Status: "))) {
        (Some(0), Some("ON")) => Ok(Power::On),
        (Some(2), Some("OFF")) => Ok(Power::Off),
        _ => {
            let last = said.lines().chain(complaint.lines()).rfind(|line| !line.trim().is_empty());
            bail!("{agent} ended with {}, and said {:?}", output.status, last.unwrap_or_default())
        }
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use tokio::time::sleep;

    use super::*;
    use crate::process::block_on;

    /// The shell takes the options for assignments, and so runs what is in one.
    #[test]
    fn an_agent_that_is_given_up_leaves_no_child() {
        let folder = tempfile::tempdir().unwrap();
        let note = folder.path().join("pid");
        let text =
            format!("agent = '/bin/sh'\nservers.n0.hang = '$(sleep 20 & echo $! >{}; wait)'", note.display());
        let (settings, pause): (Fencing, _) = (toml::from_str(&text).unwrap(), Duration::from_millis(10));
        let child = || fs::read_to_string(&note).ok()?.trim().parse::<u32>().ok();
        let runs = |pid| fs::read_to_string(format!("/proc/{pid}/stat")).is_ok_and(|it| !it.contains(") Z "));
        let until = async |is_so: &dyn Fn() -> bool| {
            while !is_so() {
                sleep(pause).await;
            }
        };
        let (has_begun, has_ended) = (|| child().is_some(), || !child().is_some_and(runs));
        block_on(async {
            tokio::select! {
                answer = ask(&settings, "n0") => panic!("it has answered {answer:?}"),
                () = until(&has_begun) => {}
            }
            Ok(timeout(Duration::from_secs(10), until(&has_ended)).await?)
        })
        .unwrap();
    }
}
