//! One change to a node's configuration, as `--set` gives it.

use std::str::FromStr;

use anyhow::{Context, Error, Result, ensure};
use toml::{Table, Value};

/// `KEY=VALUE`: a dotted path into the configuration, and a TOML value or else a bare string.
#[derive(Clone, Debug)]
pub struct Setting {
    key: String,
    value: Value,
}

impl FromStr for Setting {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let (key, value) = text.split_once('=').unwrap_or_default();
        ensure!(
            key.split('.').all(|part| !part.trim().is_empty()),
            "{text:?} is not KEY=VALUE; an example is node.workers=2"
        );
        let value = value.trim();
        Ok(Self { key: key.trim().into(), value: value.parse().unwrap_or_else(|_| value.into()) })
    }
}

impl Setting {
    /// The value, if it is `key` that this sets.
    pub fn value_of(&self, key: &str) -> Option<&Value> {
        (self.key == key).then_some(&self.value)
    }

    /// Puts the value into `config`, making the tables on the way to it.
    pub fn apply(&self, config: &mut Table) -> Result<()> {
        let mut parts = self.key.split('.');
        let last = parts.next_back().expect("split yields at least one part");
        let mut table = config;
        for part in parts {
            table = table.entry(part).or_insert_with(|| Table::new().into()).as_table_mut().with_context(
                || format!("cannot set {}: `{part}` is not a table; set it as a whole", self.key),
            )?;
        }
        table.insert(last.into(), self.value.clone());
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use toml::toml;

    use super::*;

    #[test]
    fn a_setting_is_toml_or_else_a_string() {
        let mut config = Table::new();
        for text in ["node.workers=3", "nat.mapping=per-flow", "nat.pool=[\"198.18.0.0/25\"]"] {
            text.parse::<Setting>().unwrap().apply(&mut config).unwrap();
        }
        let expected = toml! {
            node.workers = 3
            nat.mapping = "per-flow"
            nat.pool = ["198.18.0.0/25"]
        };
        assert_eq!(config, expected);
        assert!("node.workers.more=1".parse::<Setting>().unwrap().apply(&mut config).is_err());
        assert!("node.workers".parse::<Setting>().is_err());
    }
}
