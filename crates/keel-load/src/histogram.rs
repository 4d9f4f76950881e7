//! Latencies, in a form that can be sent between machines and added up.

use std::ops::AddAssign;

use serde::{Deserialize, Serialize};

/// Microseconds, to within 1%.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(from = "Vec<(u64, u64)>", into = "Vec<(u64, u64)>")]
pub(crate) struct Histogram(hdrhistogram::Histogram<u64>);

impl Default for Histogram {
    fn default() -> Self {
        Self(hdrhistogram::Histogram::new(2).expect("two digits are allowed"))
    }
}

impl Histogram {
    #[inline]
    pub fn record(&mut self, micros: u32) {
        self.0 += u64::from(micros);
    }

    pub fn millis_at(&self, quantile: f64) -> f64 {
        self.0.value_at_quantile(quantile) as f64 / 1e3
    }
}

impl AddAssign for Histogram {
    fn add_assign(&mut self, other: Self) {
        self.0 += other.0;
    }
}

impl From<Histogram> for Vec<(u64, u64)> {
    fn from(histogram: Histogram) -> Self {
        histogram.0.iter_recorded().map(|step| (step.value_iterated_to(), step.count_at_value())).collect()
    }
}

impl From<Vec<(u64, u64)>> for Histogram {
    fn from(counts: Vec<(u64, u64)>) -> Self {
        let mut histogram = Self::default();
        counts
            .into_iter()
            .for_each(|(value, count)| histogram.0.record_n(value, count).expect("it grows as needed"));
        histogram
    }
}
