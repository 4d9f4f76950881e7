//! The same crafted TCP segments go through Keel and through Linux conntrack, and the verdicts are compared.
//!
//! `conntrack/stories.txt` has the segments, and `docs/dev/tcp.md` sums up the differences.

mod firewall;
mod story;

use anyhow::{Context, Result, ensure};

use self::firewall::Firewall;
use self::story::Story;
use crate::support::TestLab;

/// The two ends' initial sequence numbers. With the second pair, both wrap within their first data.
const ORIGINS: [[u32; 2]; 2] = [[1_000_000_000, 3_000_000_000], [u32::MAX - 40, u32::MAX - 60]];

#[test]
fn every_difference_from_linux_conntrack_is_explained() -> Result<()> {
    let stories = Story::parse_all(include_str!("conntrack/stories.txt"))?;
    let lab = TestLab::calm(3, &[])?;
    let (mut keel, mut linux) = (Firewall::keel(&lab)?, Firewall::linux(lab.cluster().site())?);
    let mut surprises = Vec::new();
    for (story, origins) in stories.iter().flat_map(|story| ORIGINS.map(|origins| (story, origins))) {
        let by_keel = keel.judge(story, origins).with_context(|| format!("Keel, in {:?}", story.name))?;
        let by_linux = linux.judge(story, origins).with_context(|| format!("Linux, in {:?}", story.name))?;
        for ((step, keel), linux) in story.steps.iter().zip(by_keel).zip(by_linux) {
            let outcome = format!("{}, from {origins:?}: Keel {keel:?}, Linux {linux:?}", step.place);
            if keel != step.verdict || linux != keel && !step.linux_may_differ {
                surprises.push(outcome);
            } else if linux == keel && step.linux_may_differ {
                println!("this kernel does not differ at {outcome}");
            }
        }
    }
    ensure!(surprises.is_empty(), "not as in stories.txt:\n{}", surprises.join("\n"));
    Ok(())
}
