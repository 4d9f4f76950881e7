//! The question that a command asks before it does what cannot be undone.

use std::io::{self, IsTerminal, Write};

use anyhow::{Result, ensure};

/// `--dry-run` and `--yes`.
#[derive(clap::Args, Clone, Copy)]
pub(super) struct Consent {
    /// Only show what would happen.
    #[arg(long, conflicts_with = "yes")]
    pub dry_run: bool,
    /// Do not ask.
    #[arg(long, short)]
    pub yes: bool,
}

impl Consent {
    /// Fails unless the operator agrees. A script has to say so with `--yes`.
    pub fn ask(self) -> Result<()> {
        if self.yes {
            return Ok(());
        }
        ensure!(io::stdin().is_terminal(), "nothing was changed; add --yes to go ahead");
        print!("Go ahead? [y/N] ");
        io::stdout().flush()?;
        let mut answer = String::new();
        io::stdin().read_line(&mut answer)?;
        ensure!(matches!(answer.trim(), "y" | "Y" | "yes"), "nothing was changed");
        Ok(())
    }
}
