//! One change to the policy in force, for a caller that does not have the rest of it.

use std::time::Duration;

use anyhow::{Context, Result};
use toml::Table;

use super::outset::{Damage, Outset};
use super::store::OVERTAKEN;
use super::{Change, UNCHANGED, Wish};
use crate::config::{Config, policy};
use crate::output::Refused;
use crate::process::block_on;

/// Each failure means that somebody else's change has succeeded.
const MOST_TRIES: u32 = 30;
/// The longest pause before the second try. It grows with each.
const PAUSE: Duration = Duration::from_millis(100);

impl Change {
    /// Applies what `edit` makes of the sections of the policy in force, and begins again if that changes before this is stored.
    /// The history calls it `action`.
    pub fn edit(&self, config: &Config, action: &str, edit: impl Fn(&mut Table) -> Result<()>) -> Result<()> {
        let mut tries = 0;
        loop {
            let Err(error) = block_on(self.try_to_edit(config, action, &edit)) else { return Ok(()) };
            tries += 1;
            if error.root_cause().to_string() != OVERTAKEN || tries == MOST_TRIES {
                return Err(if error.to_string().starts_with(UNCHANGED) {
                    Refused::because(error)
                } else {
                    error
                });
            }
            std::thread::sleep(PAUSE.mul_f64(f64::from(tries) * rand::random::<f64>()));
        }
    }

    async fn try_to_edit(
        &self,
        config: &Config,
        action: &str,
        edit: impl Fn(&mut Table) -> Result<()>,
    ) -> Result<()> {
        let outset = Outset::find(config, config, Damage::Fails).await?;
        let edited = || {
            let mut sections = outset.in_force.sections()?;
            edit(&mut sections)?;
            let plan = outset.in_force.with_sections(sections)?;
            policy::check_length(plan.policy(), "the policy")?;
            plan.check_new().map(|()| plan)
        };
        let wanted = config.wanting(edited().context(UNCHANGED)?, outset.base);
        self.make(config, outset, wanted, Wish::Edit(action)).await
    }
}
