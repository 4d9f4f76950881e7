//! `--find-pace`.

use anyhow::Result;

use super::report::{Report, summary};

/// The search ends when a pace that passed is this close to one that did not.
const PRECISION: f64 = 1.1;
const SLOWEST: f64 = 1.0 / 128.0;

/// The run at the highest pace that passed; or one with a breach or an unjudged flow; or, if none passed, the slowest.
pub fn find(mut run_at: impl FnMut(f64) -> Result<Report>) -> Result<Report> {
    let (mut passed, mut failed, mut pace): (Option<Report>, Option<f64>, f64) = (None, None, 1.0);
    loop {
        let report = run_at(pace)?;
        eprintln!("pace {pace}: {}", summary::verdict(&report));
        if report.has_failed() || !report.pass && passed.is_none() && pace <= SLOWEST {
            return Ok(report);
        }
        if report.pass {
            passed = Some(report);
        } else {
            failed = Some(pace);
        }
        pace = match (passed.as_ref().map(|report| report.pace), failed) {
            (Some(low), Some(high)) if high / low <= PRECISION => return Ok(passed.expect("it has a pace")),
            (Some(low), Some(high)) => ((low * high).sqrt() * 1e4).round() / 1e4,
            (Some(low), None) => 2.0 * low,
            (None, _) => pace / 2.0,
        };
    }
}
