//! One change to the policy in force, for a caller that does not have the rest of it.

use std::time::Duration;

use anyhow::Result;
use toml::Table;

use super::store::OVERTAKEN;
use super::{Change, NOT_FINISHED, UNCHANGED, Wish};
use crate::commands::versions;
use crate::config::Config;
use crate::output::{Refused, fact, known_fact};
use crate::process::block_on;

/// Each failure means that somebody else's change has succeeded.
const MOST_TRIES: u32 = 30;
/// The longest pause before the second try. It grows with each.
const PAUSE: Duration = Duration::from_millis(100);

impl Change {
    /// Applies what `edit` makes of the sections of the policy in force, and begins again if that changes meanwhile. So `edit` must
    /// change nothing the second time. The history calls it `action`.
    pub fn edit(&self, config: &Config, action: &str, edit: impl Fn(&mut Table) -> Result<()>) -> Result<()> {
        let (mut tries, mut stored_changes) = (0, None);
        loop {
            let (_, newest) = block_on(async { versions::stored(&config.etcd().await?, config).await })?;
            let wanted = || {
                let mut sections = newest.sections()?;
                edit(&mut sections)?;
                let wanted = (config.parse_another)(&versions::with_sections(config, &*newest, sections)?)?;
                wanted.plan.check_new().map(|()| wanted)
            };
            let wanted = wanted().map_err(|error| Refused::because(error.context(UNCHANGED)))?;
            let outcome = self.make(config, wanted, Wish::Edit(action));
            stored_changes.iter().for_each(|changes| fact("changes", changes));
            let Err(error) = outcome else { return Ok(()) };
            tries += 1;
            if error.root_cause().to_string() != OVERTAKEN || tries == MOST_TRIES {
                return Err(if error.to_string().starts_with(UNCHANGED) {
                    Refused::because(error)
                } else {
                    error
                });
            }
            if error.to_string() == NOT_FINISHED
                && known_fact("version") != Some(newest.policy().version.into())
            {
                stored_changes = known_fact("changes");
            }
            std::thread::sleep(PAUSE.mul_f64(f64::from(tries) * rand::random::<f64>()));
        }
    }
}
