//! A policy as it is stored in etcd, and sent to commands.

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use keel_etcd::Charter;
use keel_functions::{Plan, Policy};

const POOL: &str = "nat.pool";

pub(crate) fn text(policy: &Policy) -> String {
    serde_json::to_string(policy).expect("a policy has nothing that JSON cannot hold")
}

pub(crate) fn parse(text: &[u8]) -> Result<Policy> {
    let policy: Policy = serde_json::from_slice(text).context("the cluster's policy cannot be read")?;
    ensure!(policy.version < u64::MAX / 2, "the cluster's policy has a version that no other could follow");
    Ok(policy)
}

/// `base` with a stored policy in place of its own.
pub(crate) fn plan(base: &Plan, text: &[u8]) -> Result<Arc<Plan>> {
    Ok(base
        .with_policy(&parse(text)?)
        .context("the cluster's policy does not fit this configuration")?
        .into())
}

/// The same for a node that has flows under `running`. It refuses what `keel apply` cannot have made of that.
pub(crate) fn successor(running: &Plan, stored: &[u8]) -> Result<Arc<Plan>> {
    let plan = plan(running, stored)?;
    let (old, new) = (running.policy(), plan.policy());
    ensure!(
        plan.fixed_settings() == running.fixed_settings()
            && (new.version <= old.version || new.keeps_addresses_of(old)),
        "the cluster's policy would move addresses to other shards"
    );
    ensure!(
        new.version != old.version || old.version == 0 || text(new) == text(old),
        "the cluster's policy was changed without a new version"
    );
    Ok(plan)
}

/// The same for a node that has only its file.
pub(crate) fn first(file: &Plan, stored: &[u8], charter: Option<&Charter>) -> Result<Arc<Plan>> {
    let plan = plan(file, stored)?;
    ensure!(
        charter.is_none_or(|charter| charter.settings.get(POOL) == plan.fixed_settings().get(POOL)),
        "the cluster's policy does not have the pool that the cluster was created with"
    );
    Ok(plan)
}

/// A file's plan with the pool that the cluster was created with: all that can be known when the policy is lost.
pub(crate) fn of_charter(file: &Plan, charter: &Charter) -> Result<Arc<Plan>> {
    let ranges = charter.settings.get(POOL).into_iter().flat_map(|pool| pool.split(", ")).map(str::parse);
    let pool = ranges.collect::<Result<_, _>>().map_err(anyhow::Error::msg)?;
    Ok(file.with_policy(&file.policy().clone().founded_with(pool))?.into())
}

/// The fixed settings that no policy has a say in.
pub(crate) fn beside(charter: &Charter) -> Charter {
    let mut charter = charter.clone();
    charter.settings.remove(POOL);
    charter
}

#[cfg(test)]
mod tests {
    use super::*;

    fn file(pool: &str) -> Plan {
        let settings = format!("subscribers.prefixes = ['100.64.0.0/10']\nnat.pool = [{pool}]");
        Plan::new(toml::from_str(&settings).unwrap(), 2).unwrap()
    }

    #[test]
    fn a_running_node_refuses_what_no_apply_made() {
        let founded = file("'198.18.0.0/30'");
        let steps = Policy::steps(&founded, &file("'198.18.0.0/30', '198.18.1.1'")).unwrap();
        let (running, stored) = (founded.with_policy(&steps[1]).unwrap(), text(&steps[1]));
        let next = stored.replace(r#""version":2"#, r#""version":3"#);
        for good in [&text(&steps[0]), &stored, &next] {
            assert!(successor(&running, good.as_bytes()).is_ok(), "{good}");
        }
        for (bad, words) in [
            (String::new(), "cannot be read"),
            (next[..40].to_owned(), "cannot be read"),
            (next.replace(":3,", &format!(":{},", u64::MAX)), "no other could follow"),
            (next.replace("300.0", "-1.0"), "does not fit"),
            (next.replace("198.18.0.0/30", "198.18.0.0/29"), "other shards"),
            (next.replace(",0]]", ",1]]"), "other shards"),
            (stored.replace("300.0", "30.0"), "without a new version"),
        ] {
            let error = successor(&running, bad.as_bytes()).expect_err(&bad).to_string();
            assert!(error.contains(words), "{bad}: {error}");
        }
    }
}
